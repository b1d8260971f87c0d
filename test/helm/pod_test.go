//go:build helm

package helm_test

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var dutydPath = flag.String("dutyd", "", "absolute path of the executable that stands for the image")

type podSpec struct {
	InitContainers []container `yaml:"initContainers"`
	Containers     []container
	Volumes        []volume
}

type container struct {
	Args         []string
	Env          []struct{ Name, Value string }
	VolumeMounts []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
	Lifecycle      struct {
		PreStop struct{ Exec struct{ Command []string } } `yaml:"preStop"`
	}
}

type probe struct {
	HTTPGet struct{ Path, Scheme string } `yaml:"httpGet"`
}

type volume struct {
	Name      string
	ConfigMap struct{ Name string } `yaml:"configMap"`
	Secret    struct {
		Name string `yaml:"secretName"`
	}
	Projected   struct{ Sources []volume }
	DownwardAPI struct {
		Items []struct {
			Path     string
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		}
	} `yaml:"downwardAPI"`
}

// release runs the pods of an installed chart. Each container has a directory that stands for its root, and each pod a
// loopback address, which replaces its port and its DNS names.
type release struct {
	t           *testing.T
	certificate harness.Certificate
	// files holds the content of each ConfigMap and Secret, by its name.
	files map[string]map[string]string
	pods  map[string]*pod
	// addresses alternates DNS names with their ports and loopback addresses.
	addresses []string
}

type pod struct {
	*release
	spec                                 podSpec
	annotations                          map[string]any
	directory, address, beaconAPIAddress string
}

// newRelease creates one pod of a Deployment, which is named after it, and all pods of a StatefulSet.
func newRelease(t *testing.T, objects map[string]object, files map[string]map[string]string) *release {
	r := &release{t: t, files: maps.Clone(files), pods: map[string]*pod{}}
	for _, workload := range objects {
		var names []string
		switch name := workload.Metadata.Name; workload.Kind {
		case "ConfigMap":
			r.files[name] = workload.Data
		case "Deployment":
			names = []string{name}
		case "StatefulSet":
			for index := range workload.Spec.Replicas {
				names = append(names, fmt.Sprint(name, "-", index))
			}
		}
		for _, name := range names {
			p := &pod{
				release: r, spec: workload.Spec.Template.Spec, annotations: workload.Spec.Template.Metadata.Annotations,
				directory: t.TempDir(), address: harness.FindFreeAddress(t), beaconAPIAddress: harness.FindFreeAddress(t),
			}
			r.pods[name] = p
			r.addDNSNames(name, &workload, objects)
		}
	}
	return r
}

func (r *release) addDNSNames(podName string, workload *object, objects map[string]object) {
	for _, service := range objects {
		if service.Kind != "Service" || !reflect.DeepEqual(service.Spec.Selector, workload.Spec.Template.Metadata.Labels) {
			continue
		}
		host := service.Metadata.Name
		if host == workload.Spec.ServiceName {
			host = podName + "." + host
		}
		r.addresses = append(r.addresses, "//"+host+"."+namespace+".svc:3700", "//"+r.pods[podName].address)
	}
}

// translateText refuses a DNS name that no Service of the chart has, so that no process dials it.
func (p *pod) translateText(root, text string) string {
	text = strings.NewReplacer(p.addresses...).Replace(text)
	text = strings.NewReplacer(
		" :3700", " "+p.address, " :3701", " "+p.beaconAPIAddress, "/usr/local/bin/dutyd", *dutydPath,
		"/etc/dutyd", root+"/etc/dutyd", "/var/lib/dutyd", p.directory+"/data", "/run/dutyd", p.directory+"/runtime",
	).Replace(text)
	if strings.Contains(text, ".svc") || strings.Contains(text, ":3700\n") {
		p.t.Fatalf("an address has no Service or port:\n%s", text)
	}
	return text
}

// mountVolumes writes the ConfigMaps, Secrets and annotations of a container.
func (p *pod) mountVolumes(c *container) {
	root := filepath.Join(p.directory, c.Args[0])
	for _, mount := range c.VolumeMounts {
		directory := p.translateText(root, mount.MountPath)
		require.NoError(p.t, os.MkdirAll(directory, 0o700))
		index := slices.IndexFunc(p.spec.Volumes, func(v volume) bool { return v.Name == mount.Name })
		if index < 0 { // It is the volume claim.
			continue
		}
		files := map[string]string{}
		for _, source := range append(p.spec.Volumes[index].Projected.Sources, p.spec.Volumes[index]) {
			for name, content := range p.files[source.ConfigMap.Name+source.Secret.Name] {
				files[name] = p.translateText(root, content)
			}
			for _, item := range source.DownwardAPI.Items {
				key := strings.TrimSuffix(strings.TrimPrefix(item.FieldRef.FieldPath, "metadata.annotations['"), "']")
				files[item.Path] = p.translateText(root, fmt.Sprint(p.annotations[key]))
			}
		}
		if len(files) > 0 {
			harness.SwapVolume(p.t, directory, files)
		}
	}
}

// newCommand is "kubectl exec" in a container that mountVolumes has prepared.
func (p *pod) newCommand(c *container, words ...string) *exec.Cmd {
	root := filepath.Join(p.directory, c.Args[0])
	command := &exec.Cmd{Path: *dutydPath, Dir: root}
	for _, word := range words {
		command.Args = append(command.Args, p.translateText(root, word))
	}
	for _, variable := range c.Env {
		command.Env = append(command.Env, variable.Name+"="+p.translateText(root, variable.Value))
	}
	return command
}

func (p *pod) runCommand(c *container, words ...string) string {
	p.t.Helper()
	output, err := p.newCommand(c, words...).CombinedOutput()
	if err != nil {
		p.t.Fatalf("%q: %v\n%s", words, err, output)
	}
	return string(output)
}

func (p *pod) startContainer(c *container) *harness.Process {
	p.mountVolumes(c)
	return harness.StartProcess(p.t, p.newCommand(c, append([]string{"dutyd"}, c.Args...)...))
}

// runInitContainer requires exit status 0 without an intervention.
func (p *pod) runInitContainer() {
	c := &p.spec.InitContainers[0]
	p.mountVolumes(c)
	p.runCommand(c, append([]string{"dutyd"}, c.Args...)...)
}

// fetchPath returns status 0 if the request fails.
func (p *pod) fetchPath(path, token string) (statusCode int, body string) {
	scheme := strings.ToLower(p.spec.Containers[0].LivenessProbe.HTTPGet.Scheme)
	request, err := http.NewRequest(http.MethodGet, scheme+"://"+p.address+path, nil)
	require.NoError(p.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := p.certificate.NewHTTPClient().Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	var content strings.Builder
	require.NoError(p.t, response.Write(&content))
	return response.StatusCode, content.String()
}

func (p *pod) waitForText(path, token, expected string) {
	p.t.Helper()
	harness.WaitUntil(p.t, expected+" in "+path, func() bool {
		_, body := p.fetchPath(path, token)
		return strings.Contains(body, expected)
	})
}

func (p *pod) waitForProbes() {
	p.t.Helper()
	for _, check := range []probe{p.spec.Containers[0].LivenessProbe, p.spec.Containers[0].ReadinessProbe} {
		p.waitForText(check.HTTPGet.Path, "", "HTTP/1.1 200")
	}
}
