package certs

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// Other authorities date a certificate from when they sign it, as earlier releases did.
func TestANodeWhoseClockIsBehindAcceptsACertificateThatBeginsLater(t *testing.T) {
	open := mark.OpenBug(t, "K48", "the peer is refused")
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(20 * Year)
		must(t, Issue(dir, "n1", nil, Year))
		must(t, Issue(dir, "n2", nil, Year))
		time.Sleep(Year / 12)
		cert, key := Paths(dir, "n2")
		old, err := loadPair(textfile.Read, cert, key)
		must(t, errors.Join(err, os.Remove(cert), os.Remove(key)))
		ca, err := authority(dir, filepath.Join(dir, "ca.key"))
		must(t, err)
		ca.Leaf.NotBefore = time.Now()
		must(t, sign(dir, "n2", old.Leaf, Year, &ca))
	})
	var err error
	synctest.Test(t, func(*testing.T) { err = startAndConnect(dir) })
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		open.Fatalf("the peer is refused: %v", err)
	}
	must(t, err)
}
