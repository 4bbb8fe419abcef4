package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheAuthoritysKeyIsKeptApartFromTheNodes(t *testing.T) {
	t.Parallel()
	dir, away := filepath.Join(t.TempDir(), "certs"), filepath.Join(t.TempDir(), "key")
	mustRun(t, "certs", "--dir", dir+"/", "n1=n1.example")
	keys, _ := filepath.Glob(dir + "/*.key")
	same(t, keys, "["+dir+"/n1.key]")

	must(t, os.Rename(dir+"-ca.key", away))
	exitsWith(t, "--ca-key", "certs", "--dir", dir, "n2=n2.example")
	mustRun(t, "certs", "--dir", dir, "--ca-key", away, "n2=n2.example")

	must(t, os.Rename(away, dir+"/ca.key")) // where earlier releases put it
	mustRun(t, "certs", "--dir", dir, "n3=n3.example")
}

func TestCertsNamesAnAuthoritysKeyThatDoesNotFit(t *testing.T) {
	t.Parallel()
	dir, next := filepath.Join(t.TempDir(), "certs"), filepath.Join(t.TempDir(), "next")
	mustRun(t, "certs", "--dir", dir, "n1=n1.example")
	mustRun(t, "certs", "--dir", next, "n1=n1.example")
	must(t, os.RemoveAll(dir))
	exitsWith(t, "move the key away", "certs", "--dir", dir, "n2=n2.example")
	must(t, os.RemoveAll(dir))
	must(t, os.Rename(next, dir))
	exitsWith(t, "--ca-key", "certs", "--dir", dir, "n2=n2.example")
	mustRun(t, "certs", "--dir", dir, "--ca-key", next+"-ca.key", "n2=n2.example")
}
