package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/security"
)

const (
	validityUnit    = 24 * time.Hour
	maxValidityDays = 36500
)

// certFlags holds the flags that the cert subcommands share.
type certFlags struct {
	directory    string
	validityDays int
	overwrite    bool
}

func newCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create the certificates for TLS",
		Example: `  forestamp cert ca
  forestamp cert node --config cluster.toml
  forestamp cert client trading --role read-write`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newCertAuthorityCommand(), newCertNodeCommand(), newCertClientCommand())
	return command
}

func newCertAuthorityCommand() *cobra.Command {
	var flags certFlags
	command := &cobra.Command{
		Use:   "ca",
		Short: "Create the certificate authority; never replaces an existing one",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.getIssueOptions()
			if err != nil {
				return err
			}
			if _, err := security.CreateAuthority(flags.directory, options.Validity); err != nil {
				return err
			}
			return printCertificateFiles(command, security.GetAuthorityFiles(flags.directory))
		},
	}
	flags.registerFlags(command, security.DefaultAuthorityValidity)
	return command
}

func newCertNodeCommand() *cobra.Command {
	var flags certFlags
	var configPath string
	var extraHosts []string
	command := &cobra.Command{
		Use:   "node [NAME...]",
		Short: "Create certificates for the named nodes of a cluster file, or for all",
		RunE: func(command *cobra.Command, names []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			if cluster.TLSDirectory != "" && !command.Flags().Changed("directory") {
				flags.directory = cluster.TLSDirectory
			}
			authority, options, err := flags.loadAuthority()
			if err != nil {
				return err
			}
			nodes, err := selectCertificateNodes(cluster, names)
			if err != nil {
				return err
			}
			for _, node := range nodes {
				if err := flags.checkOverwrite(security.GetNodeFiles(flags.directory, node.Name)); err != nil {
					return err
				}
			}
			for _, node := range nodes {
				hosts := extraHosts
				if !command.Flags().Changed("host") {
					if _, hosts, err = readEarlierGrants(security.GetNodeFiles(flags.directory, node.Name), "--host"); err != nil {
						return err
					}
				}
				if err := authority.IssueNode(node.Name, listCertificateHosts(node, hosts), options); err != nil {
					return err
				}
				if err := printCertificateFiles(command, security.GetNodeFiles(flags.directory, node.Name)); err != nil {
					return err
				}
			}
			return nil
		},
	}
	flags.registerForIssue(command)
	command.Flag("directory").Usage += "; tls_directory of the cluster file replaces the default"
	command.Flags().StringVar(&configPath, "config", defaultClusterFile, "cluster `file`")
	command.Flags().StringSliceVar(&extraHosts, "host", nil, "further DNS name or IP address at which clients reach the nodes")
	return command
}

func newCertClientCommand() *cobra.Command {
	var flags certFlags
	var roleName string
	command := &cobra.Command{
		Use:   "client NAME",
		Short: "Create a client certificate with a role",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			role, err := security.ParseRole(roleName)
			if err != nil {
				return err
			}
			authority, options, err := flags.loadAuthority()
			if err != nil {
				return err
			}
			files := security.GetClientFiles(flags.directory, names[0])
			if err := flags.checkOverwrite(files); err != nil {
				return err
			}
			if !command.Flags().Changed("role") {
				earlierRole, _, err := readEarlierGrants(files, "--role")
				if err != nil {
					return err
				}
				role = cmp.Or(earlierRole, role)
			}
			if err := authority.IssueClient(names[0], role, options); err != nil {
				return err
			}
			return printCertificateFiles(command, files)
		},
	}
	flags.registerForIssue(command)
	command.Flags().StringVar(&roleName, "role", security.RoleReadOnly.String(), "read-only, read-write or admin")
	return command
}

func (f *certFlags) registerFlags(command *cobra.Command, defaultValidity time.Duration) {
	command.Flags().StringVar(&f.directory, "directory", "certs", "`directory` of the certificate authority and the new files")
	command.Flags().IntVar(&f.validityDays, "days", int(defaultValidity/validityUnit), "validity period in days")
}

func (f *certFlags) registerForIssue(command *cobra.Command) {
	f.registerFlags(command, security.DefaultValidity)
	command.Flags().BoolVar(&f.overwrite, "overwrite", false, "replace an existing certificate and private key, keeping its role or hosts unless flags name others")
}

func (f *certFlags) getIssueOptions() (security.IssueOptions, error) {
	if f.validityDays < 1 || f.validityDays > maxValidityDays {
		return security.IssueOptions{}, fmt.Errorf("--days is %d, expected 1 to %d", f.validityDays, maxValidityDays)
	}
	return security.IssueOptions{Validity: time.Duration(f.validityDays) * validityUnit, Overwrite: f.overwrite}, nil
}

func (f *certFlags) loadAuthority() (*security.Authority, security.IssueOptions, error) {
	options, err := f.getIssueOptions()
	if err != nil {
		return nil, options, err
	}
	authority, err := security.LoadAuthority(f.directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; 'forestamp cert ca' creates one", err)
	}
	return authority, options, err
}

func (f *certFlags) checkOverwrite(files security.Files) error {
	if err := files.RequireAbsent(); errors.Is(err, fs.ErrExist) && !f.overwrite {
		return fmt.Errorf("%w; pass --overwrite to replace it", err)
	}
	return nil
}

// readEarlierGrants returns what the renewal of files keeps unless flagName is set, or nothing for a new certificate.
func readEarlierGrants(files security.Files, flagName string) (security.Role, []string, error) {
	role, hosts, err := security.ReadGrants(files)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, fmt.Errorf("%w; pass %s to replace it regardless", err, flagName)
	}
	return role, hosts, nil
}

// selectCertificateNodes returns the nodes called names, or all if names is empty.
func selectCertificateNodes(cluster *config.Cluster, names []string) ([]config.Node, error) {
	for _, name := range names {
		if _, err := cluster.FindNode(name); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(cluster.ListNodes(), func(node config.Node) bool {
		return len(names) > 0 && !slices.Contains(names, node.Name)
	}), nil
}

func listCertificateHosts(node config.Node, extraHosts []string) []string {
	hosts := slices.Clone(extraHosts)
	for _, address := range []string{node.ClientAddress, node.HTTPAddress} {
		host, _, _ := net.SplitHostPort(address) // config.Load has validated it.
		hosts = append(hosts, host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func printCertificateFiles(command *cobra.Command, files security.Files) error {
	_, err := fmt.Fprintf(command.OutOrStdout(), "wrote %s and %s\n", files.Certificate, files.Key)
	return err
}
