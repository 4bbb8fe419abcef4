package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// backUpNewCluster returns the backup of a cluster of two groups, with so many values of 100 kB.
func backUpNewCluster(t *testing.T, values int) (path string) {
	o, path := operate(t, local.Config{Nodes: 1, Groups: 2}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Node("n1").Addr)
	for i := range values {
		c.store(fmt.Sprint("map", i), strings.Repeat("x", 100_000))
	}
	o.run("backup", path)
	o.Close()
	return path
}

func TestABackupThatIsSplicedFromTwoClustersIsRefused(t *testing.T) {
	t.Parallel()
	split := func(path string) (head, lastGroup []byte) {
		data, err := os.ReadFile(path)
		must(t, err)
		at := bytes.LastIndex(data, data[:8]) // each stream begins alike
		same(t, at > 0, true)
		return data[:at], data[at:]
	}
	head, _ := split(backUpNewCluster(t, 8))
	_, lastGroup := split(backUpNewCluster(t, 0))
	if _, err := backup.Verify(bytes.NewReader(slices.Concat(head, lastGroup))); err == nil {
		t.Error("the spliced file passes")
	}
}

func TestARestoreRefusesDataThatDoesNotFit(t *testing.T) {
	t.Parallel()
	large, small := backUpNewCluster(t, 500), backUpNewCluster(t, 8)
	for why, flags := range map[string][]string{
		"whose --memory-limit is": {"--memory-limit", "1MiB"},
		"whose memory is":         {"--memory-limit", "none", "--process-memory", "64MiB"},
	} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			n := newLoneNode(t)
			n.start(t, flags...)
			exitsWith(t, why, "restore", large, "--beside-old", "--addr", n.addr)
			exitsWith(t, "no cluster yet", "status", "--addr", n.addr)
			output(t, "", binary(t), "restore", small, "--beside-old", "--addr", n.addr)
		})
	}
}

// These are the headers of an image on another site's page, which withholds its Referer.
func TestAPageThatHidesItsSiteCannotRequestTheMetrics(t *testing.T) {
	t.Parallel()
	open := mark.OpenBug(t, "guards-6", "the request was served")
	node := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0]
	req, err := http.NewRequest(http.MethodGet, node.URL("/metrics"), nil)
	must(t, err)
	req.Header, req.Close = http.Header{"User-Agent": {"Mozilla/5.0"}, "Accept": {"image/png"}}, true
	res, err := http.DefaultClient.Do(req)
	must(t, err)
	res.Body.Close()
	if res.StatusCode == http.StatusOK {
		open.Error("the request was served")
	}
}
