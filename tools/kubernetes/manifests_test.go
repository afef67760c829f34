// Package kubernetes checks deploy/kubernetes against the Kubernetes API types. It is a module of
// its own, so that the product does not depend on them.
package kubernetes

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

// decodeDocument refuses unknown kinds, unknown and repeated fields, and values of a wrong type.
func decodeDocument(document string) (runtime.Object, error) {
	scheme := runtime.NewScheme()
	builder := runtime.NewSchemeBuilder(appsv1.AddToScheme, batchv1.AddToScheme, corev1.AddToScheme, policyv1.AddToScheme)
	if err := builder.AddToScheme(scheme); err != nil {
		return nil, err
	}
	object, _, err := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer().Decode([]byte(document), nil, nil)
	return object, err
}

func readObjects(t *testing.T, name string) (objects []runtime.Object) {
	content, err := os.ReadFile("../../deploy/kubernetes/" + name)
	require.NoError(t, err)
	for document := range strings.SplitSeq(strings.ReplaceAll(string(content), "REGION", "eu"), "\n---\n") {
		object, err := decodeDocument(document)
		require.NoError(t, err)
		objects = append(objects, object)
		_, err = decodeDocument(strings.Replace(document, "\nspec:\n", "\nspec:\n  unknownField: 1\n", 1))
		require.ErrorContains(t, err, "unknownField")
	}
	return objects
}

func requireMountedVolumes(t *testing.T, pod corev1.PodSpec, claimNames ...string) {
	var mountNames []string
	for _, mount := range pod.Containers[0].VolumeMounts {
		mountNames = append(mountNames, mount.Name)
	}
	for _, volume := range pod.Volumes {
		claimNames = append(claimNames, volume.Name)
	}
	require.ElementsMatch(t, claimNames, mountNames)
}

func TestObjectsOfARegionReferToEachOther(t *testing.T) {
	objects := readObjects(t, "region.yaml")
	require.Len(t, objects, 3)
	service, budget, set := objects[0].(*corev1.Service), objects[1].(*policyv1.PodDisruptionBudget), objects[2].(*appsv1.StatefulSet)
	for _, selector := range []map[string]string{service.Spec.Selector, budget.Spec.Selector.MatchLabels, set.Spec.Selector.MatchLabels} {
		require.Equal(t, set.Spec.Template.Labels, selector)
	}
	require.Equal(t, service.Name, set.Spec.ServiceName)
	requireMountedVolumes(t, set.Spec.Template.Spec, set.Spec.VolumeClaimTemplates[0].Name)
	container, ports := set.Spec.Template.Spec.Containers[0], map[string]int32{}
	for _, port := range container.Ports {
		ports[port.Name] = port.ContainerPort
	}
	for _, port := range service.Spec.Ports {
		require.Equal(t, ports[port.Name], port.Port)
	}
	require.Contains(t, ports, container.ReadinessProbe.HTTPGet.Port.StrVal)
	require.Contains(t, ports, container.LivenessProbe.HTTPGet.Port.StrVal)
}

func TestInitJobMountsItsVolumes(t *testing.T) {
	requireMountedVolumes(t, readObjects(t, "init.yaml")[0].(*batchv1.Job).Spec.Template.Spec)
}
