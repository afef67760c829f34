package admin

import (
	"fmt"
	"slices"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Selection says which findings of a ClusterStatus are problems. The zero value gives the default.
type Selection struct {
	// A member is selected if it matches any element, or if all three are empty.
	Nodes, Regions []string
	Groups         []int

	AllowSlow      bool // A slow node is no problem.
	RequireUniform bool // A difference of versions or settings is one.
}

// IsPartial reports whether s names nodes, regions or groups.
func (s Selection) IsPartial() bool { return len(s.Nodes)+len(s.Regions)+len(s.Groups) > 0 }

// FilterStatus removes the other members and their findings from cluster, and sets its problems accordingly.
func (s Selection) FilterStatus(cluster *adminv1.ClusterStatus) error {
	if err := s.validateNames(cluster); err != nil {
		return err
	}
	isSelected := map[string]bool{}
	cluster.Members = slices.DeleteFunc(cluster.Members, func(member *adminv1.Member) bool {
		isSelected[member.Name] = !s.IsPartial() ||
			slices.Contains(s.Nodes, member.Name) || slices.Contains(s.Regions, member.Region) || slices.Contains(s.Groups, int(member.Group))
		return !isSelected[member.Name]
	})
	if len(cluster.Findings) == 0 {
		return nil // A server of an earlier release sends only problems, and all of those stay.
	}
	cluster.Findings = slices.DeleteFunc(cluster.Findings, func(finding *adminv1.Finding) bool {
		return len(finding.Nodes) > 0 && !slices.ContainsFunc(finding.Nodes, func(name string) bool { return isSelected[name] })
	})
	cluster.Problems = s.listProblems(cluster.Findings)
	return nil
}

func (s Selection) listProblems(findings []*adminv1.Finding) (problems []string) {
	for _, finding := range findings {
		switch {
		case finding.Kind == adminv1.Finding_KIND_SLOW && s.AllowSlow:
		case finding.Kind == adminv1.Finding_KIND_DIFFERENCE && !s.RequireUniform:
		default:
			problems = append(problems, finding.Text)
		}
	}
	return problems
}

// validateNames keeps a misspelled name from selecting nothing, which would be healthy.
func (s Selection) validateNames(cluster *adminv1.ClusterStatus) error {
	for _, name := range s.Nodes {
		if !slices.ContainsFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Name == name }) {
			return fmt.Errorf("the cluster has no node %q; `forestamp status` lists the nodes", name)
		}
	}
	for _, region := range s.Regions {
		if !slices.Contains(cluster.Regions, region) {
			return fmt.Errorf("the cluster has no region %q, expected one of %q", region, cluster.Regions)
		}
	}
	for _, group := range s.Groups {
		if group < 0 || group >= int(cluster.GroupCount) {
			return fmt.Errorf("the cluster has no group %d, expected 0 to %d", group, cluster.GroupCount-1)
		}
	}
	return nil
}
