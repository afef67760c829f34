package deploy

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func requirePromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool, from Prometheus, is not installed")
	}
}

func TestAlertRules(t *testing.T) {
	requirePromtool(t)
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "alerts_test.yml", "archive_alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestEveryAlertLinksToAnExistingSection(t *testing.T) {
	requireRunbookLinks(t, "alerts.yml")
	requireRunbookLinks(t, "archive_alerts.yml")
}

func requireRunbookLinks(t *testing.T, rulePath string) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations map[string]string
			}
		}
	}
	document, err := os.ReadFile(rulePath)
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(document, &file))
	require.NotEmpty(t, file.Groups[0].Rules)
	for _, rule := range file.Groups[0].Rules {
		if rule.Alert == "" {
			continue
		}
		path, anchor, _ := strings.Cut(strings.TrimPrefix(rule.Annotations["runbook_url"], "https://github.com/forestamp/forestamp/blob/main/"), "#")
		page, err := os.ReadFile("../" + path)
		require.NoError(t, err, rule.Alert)
		var anchors []string
		for _, heading := range regexp.MustCompile(`(?m)^##+ (.*)`).FindAllStringSubmatch(string(page), -1) {
			anchors = append(anchors, strings.ReplaceAll(strings.ToLower(heading[1]), " ", "-"))
		}
		require.Contains(t, anchors, anchor, rule.Alert)
	}
}
