package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialChain takes the first source that has keys. If none has, it reports their errors, where the library's chain
// would send an anonymous request. Requests are anonymous only if no source is configured.
type credentialChain struct {
	sources []credentialSource
	current credentials.Provider
}

type credentialSource struct {
	name string
	credentials.Provider
	// isOptional is set if the absence of the source's files is no error.
	isOptional bool
}

func newCredentials() *credentials.Credentials {
	profile := os.Getenv("AWS_PROFILE")
	chain := &credentialChain{sources: []credentialSource{
		{"AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", &credentials.EnvAWS{}, true},
		{fmt.Sprintf("profile %q", cmp.Or(profile, "default")), &credentials.FileAWSCredentials{}, profile == ""},
	}}
	// With any of these variables, the provider does not ask the instance metadata service.
	if cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != "" {
		chain.sources = append(chain.sources, credentialSource{"the container's role", &credentials.IAM{}, false})
	} else if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") { // The library does not read this variable.
		chain.sources = append(chain.sources, credentialSource{"the machine's role", &credentials.IAM{}, false})
	}
	return credentials.New(chain)
}

func (c *credentialChain) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	var failures []string
	_, homeErr := os.UserHomeDir()
	for _, source := range c.sources {
		switch value, err := source.RetrieveWithCredContext(request); {
		case err != nil && source.isOptional && (errors.Is(err, fs.ErrNotExist) || homeErr != nil):
		case err != nil:
			failures = append(failures, fmt.Sprintf("%s: %v", source.name, err))
		case value.AccessKeyID != "" && value.SecretAccessKey != "":
			c.current = source
			return value, nil
		case value.AccessKeyID != "" || value.SecretAccessKey != "":
			return credentials.Value{}, settingError{fmt.Errorf("no credentials: %s: only one of the two keys is set", source.name)}
		case !source.isOptional:
			failures = append(failures, source.name+": it has no keys")
		}
	}
	if c.current = nil; len(failures) > 0 {
		err := errors.New("no credentials: " + strings.Join(failures, "; "))
		if _, hasRole := c.sources[len(c.sources)-1].Provider.(*credentials.IAM); hasRole {
			return credentials.Value{}, roleError{err}
		}
		return credentials.Value{}, settingError{err}
	}
	return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) IsExpired() bool { return c.current == nil || c.current.IsExpired() }
