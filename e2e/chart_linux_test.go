package e2e

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"go.yaml.in/yaml/v3"
)

// A workload is the part of a Kubernetes object that says what runs.
type workload struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Template    podTemplate
		JobTemplate struct {
			Spec struct{ Template podTemplate }
		} `yaml:"jobTemplate"`
	}
}

type podTemplate struct {
	Spec struct {
		Containers []container
		Sidecars   []container `yaml:"initContainers"`
		Volumes    []struct {
			Secret struct {
				Name string `yaml:"secretName"`
			}
		}
	}
}

type container struct {
	Args      []string
	Readiness struct {
		Get struct {
			Path, Scheme string
			Port         int
		} `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
}

func renderChart(t *testing.T, values string, flags ...string) map[string][]workload {
	if _, err := exec.LookPath("helm"); err != nil {
		missing(t, "helm", "see helm.sh")
	}
	if out, err := exec.Command("helm", "lint", "--strict", "../deploy/chart", "--set", values).CombinedOutput(); err != nil {
		t.Fatalf("helm lint: %v\n%s", err, out)
	}
	out, err := exec.Command("helm", append([]string{"template", "sale", "../deploy/chart", "--namespace", "shop", "--set", values}, flags...)...).Output()
	must(t, err)
	byKind := map[string][]workload{}
	for documents := yaml.NewDecoder(bytes.NewReader(out)); ; {
		var w workload
		err := documents.Decode(&w)
		if errors.Is(err, io.EOF) {
			return byKind
		}
		must(t, err)
		byKind[w.Kind] = append(byKind[w.Kind], w)
	}
}

// pods stands in for Kubernetes. Each pod's name stands for a loopback address, and each volume for a folder.
type pods struct {
	t   *testing.T
	dir string
	ips map[string]string
}

var podHost = regexp.MustCompile(`([a-z0-9-]+)\.sale\.shop\.svc`)

func (p pods) command(pod string, template podTemplate, c container) *exec.Cmd {
	inPod := strings.NewReplacer(
		"$(POD_NAME)", pod, "$(POD_IP)", p.ips[pod], "127.0.0.1:", p.ips[pod]+":",
		"/etc/verdict", filepath.Join(p.dir, template.Spec.Volumes[0].Secret.Name),
		"/var/lib/verdict", filepath.Join(p.dir, pod), "/backups", p.dir)
	var args []string
	for _, arg := range c.Args {
		args = append(args, podHost.ReplaceAllStringFunc(inPod.Replace(arg), func(host string) string {
			return p.ips[podHost.FindStringSubmatch(host)[1]]
		}))
	}
	return exec.CommandContext(p.t.Context(), binary(p.t), args...)
}

func (p pods) start(pod string, template podTemplate, c container) *exec.Cmd {
	log, err := os.OpenFile(filepath.Join(p.dir, pod+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(p.t, err)
	defer log.Close()
	cmd := p.command(pod, template, c)
	cmd.Stderr = log
	must(p.t, cmd.Start())
	p.t.Cleanup(func() { cmd.Wait() })
	return cmd
}

// makeSecrets follows deploy/README.md, but adds hosts to the certificate.
func (p pods) makeSecrets(hosts []string) {
	cmd := exec.Command("sh", "-ec", `
		$0 certs "tls=*.sale.shop.svc,$1"
		mkdir verdict-nodes verdict-admin verdict-gateway
		$0 user admin admin --secret-file verdict-admin/secret
		$0 user gateway writer --secret-file verdict-gateway/secret
		cp certs/tls.* users verdict-nodes
		for secret in verdict-*; do cp certs/ca.crt $secret; done`, binary(p.t), strings.Join(hosts, ","))
	cmd.Dir = p.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		p.t.Fatalf("making the secrets: %v\n%s", err, out)
	}
}

func (p pods) awaitReady(pod string, c container) {
	authority, err := os.ReadFile(filepath.Join(p.dir, "certs", "ca.crt"))
	must(p.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	kubelet := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	eventually(p.t, pod+" is ready", func() bool {
		reply, err := kubelet.Get(fmt.Sprintf("%s://%s:%d%s", cmp.Or(c.Readiness.Get.Scheme, "http"), p.ips[pod], c.Readiness.Get.Port, c.Readiness.Get.Path))
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})
}

func TestTheChartsCommandsMakeACluster(t *testing.T) {
	heavy(t)
	renderChart(t, "image=verdict") // one set, with no zone
	if jobs := renderChart(t, "image=verdict", "--is-upgrade")["Job"]; len(jobs) > 0 {
		t.Errorf("an upgrade runs %s, which would found an empty cluster", jobs[0].Metadata.Name)
	}
	chart := renderChart(t, "image=verdict,zones={a,b,c},nodesPerZone=1,init.groups=4,backup.claim=backups,archive.place=/backups/archive,archive.claim=backups,gateway.image=shop")
	subnet := fmt.Sprintf("127.%d.%d.", 128+rand.N(100), rand.N(256))
	p := pods{t, t.TempDir(), map[string]string{"gateway": subnet + "100"}}
	t.Cleanup(func() { reviewLogs(t, p.dir) })
	sets, hosts := chart["StatefulSet"], []string{}
	for i, set := range sets {
		hosts = append(hosts, fmt.Sprint(subnet, i+1))
		p.ips[set.Metadata.Name+"-0"] = hosts[i]
	}
	p.makeSecrets(hosts)
	startNode := func(set workload) *exec.Cmd {
		return p.start(set.Metadata.Name+"-0", set.Spec.Template, set.Spec.Template.Spec.Containers[0])
	}
	awaitNodes := func() {
		for _, set := range sets {
			p.awaitReady(set.Metadata.Name+"-0", set.Spec.Template.Spec.Containers[0])
		}
	}
	runJob := func(pod string, template podTemplate, want string) {
		var out []byte
		eventually(t, "the job "+pod+" succeeds", func() bool {
			var err error
			out, err = p.command(pod, template, template.Spec.Containers[0]).CombinedOutput()
			return err == nil
		})
		if !bytes.Contains(out, []byte(want)) {
			t.Fatalf("the job %s said %q, want %q", pod, out, want)
		}
	}

	first := startNode(sets[0])
	for _, set := range sets[1:] {
		startNode(set)
	}
	initJob := chart["Job"][0].Spec.Template
	runJob("init", initJob, "founded cluster")
	awaitNodes()
	runJob("init", initJob, "cluster sale-shop is founded already")

	gateway := chart["Deployment"][1].Spec.Template
	p.start("gateway", gateway, gateway.Spec.Sidecars[0])
	p.awaitReady("gateway", gateway.Spec.Sidecars[0])
	shop := redis.NewClient(&redis.Options{Addr: p.ips["gateway"] + ":6379"})
	defer shop.Close()
	eventually(t, "the sidecar takes a write", func() bool { return shop.Set(t.Context(), "seat", "ann", 0).Err() == nil })

	// A pod that has lost its volume joins again, and a further run of the job founds nothing.
	must(t, first.Process.Kill())
	first.Wait()
	must(t, os.RemoveAll(filepath.Join(p.dir, sets[0].Metadata.Name+"-0")))
	startNode(sets[0])
	runJob("init", initJob, "cluster sale-shop is founded already")
	awaitNodes()
	if seat, err := shop.Get(t.Context(), "seat").Result(); seat != "ann" {
		t.Fatalf("the seat has %q, %v", seat, err)
	}
	runJob("backup-1", chart["CronJob"][0].Spec.JobTemplate.Spec.Template, "is whole: 4 groups")
	archive := chart["Deployment"][0].Spec.Template
	p.start("archive", archive, archive.Spec.Containers[0])
	eventually(t, "the archive has a cut", func() bool {
		return exec.Command(binary(t), "archive", "--verify", filepath.Join(p.dir, "archive")).Run() == nil
	})

	other := p.command("init", initJob, initJob.Spec.Containers[0])
	other.Args = append(other.Args, "--cluster=another")
	if out, err := other.CombinedOutput(); err == nil || !bytes.Contains(out, []byte("founded only once")) {
		t.Errorf("init --if-needed for another cluster ended with %v: %s", err, out)
	}
}
