package deploy

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

type probe struct {
	HTTPGet struct{ Path string } `yaml:"httpGet"`
}

type container struct {
	Args      []string
	Env       []struct{ Name, Value string }
	Lifecycle struct {
		PreStop struct{ Exec struct{ Command []string } } `yaml:"preStop"`
	}
	ReadinessProbe probe `yaml:"readinessProbe"`
	LivenessProbe  probe `yaml:"livenessProbe"`
}

// readContainer returns the container of a manifest's last document, with the name, paths and addresses of node id.
func readContainer(cluster *localclustertest.Cluster, id topology.NodeID, name string) container {
	content, err := os.ReadFile(filepath.Join("kubernetes", name))
	require.NoError(cluster.T, err)
	node := cluster.GetConfig().Nodes[id]
	documents := strings.Split(strings.NewReplacer(
		"$(NODE_NAME).REGION.forestamp.svc.cluster.local:7400", node.ClientAddress, "$(NODE_NAME)", node.Name, "REGION-0", node.Name,
		"=:7400", "="+node.ClientAddress, "=:7500", "="+node.PeerAddress, "=:7600", "="+node.HTTPAddress,
		"/etc/forestamp/config", cluster.GetDirectory(), "/etc/forestamp/certs", cluster.GetConfig().TLSDirectory, "/var/lib/forestamp", cluster.T.TempDir(),
	).Replace(string(content)), "\n---\n")
	var workload struct {
		Spec struct {
			Template struct {
				Spec struct{ Containers []container }
			}
		}
	}
	require.NoError(cluster.T, yaml.Unmarshal([]byte(documents[len(documents)-1]), &workload))
	return workload.Spec.Template.Spec.Containers[0]
}

// The local cluster only provides the files and reserves the ports. tools/kubernetes checks the other fields.
func TestCommandsAndProbesOfTheKubernetesManifestsWork(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, TLS: true, SkipInit: true})
	binary := localclustertest.BuildBinary(t)
	for id, node := range cluster.GetNodes() {
		require.NoError(t, node.Destroy())
		server := exec.CommandContext(t.Context(), binary, readContainer(cluster, topology.NodeID(id), "region.yaml").Args...)
		require.NoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() })
	}
	for range 2 {
		output, err := exec.CommandContext(cluster.NewTimeoutContext(), binary, readContainer(cluster, 0, "init.yaml").Args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	getProbeCode := func(probe probe) int {
		anonymous := cluster.GetClientTLSConfig().Clone()
		anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
		code, _ := cluster.GetPage(0, anonymous, probe.HTTPGet.Path)
		return code
	}
	pod := readContainer(cluster, 1, "region.yaml")
	cluster.WaitUntil("readiness", func() bool { return getProbeCode(pod.ReadinessProbe) == http.StatusOK })

	hook := exec.CommandContext(cluster.NewTimeoutContext(), pod.Lifecycle.PreStop.Exec.Command[0], pod.Lifecycle.PreStop.Exec.Command[1:]...)
	for _, variable := range pod.Env {
		hook.Env = append(hook.Env, variable.Name+"="+variable.Value)
	}
	hook.Env = append(hook.Env, "NODE_NAME=r1n0", "PATH="+filepath.Dir(binary))
	output, err := hook.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "r1n0 is drained, and holds the restart lease")
	require.Equal(t, http.StatusServiceUnavailable, getProbeCode(pod.ReadinessProbe))
	require.Equal(t, http.StatusOK, getProbeCode(pod.LivenessProbe))
}
