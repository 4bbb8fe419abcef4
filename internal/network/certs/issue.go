// Package certs makes a cluster's certificates, and the TLS settings that use them.
//
// One authority signs a certificate for each node, which the node shows on all
// three ports. Clients need only the authority's certificate.
//
//	ca.crt                the authority; its key belongs on no node, and is kept apart
//	NAME.crt  NAME.key    a node
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

const (
	// Authority is the name of the authority's files.
	Authority = "ca"

	// nodeUnit is the organizational unit that marks a node's certificate. An
	// authority may sign others too, and they must not open the peer port.
	nodeUnit = "verdict-node"

	// madeLayout is how the subject of a node's certificate says when that was made.
	madeLayout = "made 2006-01-02 15:04:05"

	// Year is the unit in which certificates last.
	Year = 365 * 24 * time.Hour

	backdate = 24 * time.Hour // for clocks that are behind
)

// Paths returns the two files of a node or of the [Authority].
func Paths(dir, name string) (cert, key string) {
	return filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key")
}

// AuthorityKey returns the usual place for the key of dir's authority. That is beside dir, so that no copy of dir has it.
// A key that is in dir already stays in use.
func AuthorityKey(dir string) (string, error) {
	_, within := Paths(dir, Authority)
	if _, err := os.Stat(within); err == nil {
		return within, nil
	}
	dir, err := filepath.Abs(dir)
	return dir + "-ca.key", err
}

// Issue is [IssueBy] with the authority's key in dir, for a cluster whose files stay on one machine.
func Issue(dir, name string, hosts []string, life time.Duration) error {
	_, caKey := Paths(dir, Authority)
	return IssueBy(caKey, dir, name, hosts, life)
}

// IssueBy makes a node's certificate, good for hosts and for loopback. It first makes
// the authority if dir has none, with its key in the file caKey. It overwrites nothing.
func IssueBy(caKey, dir, name string, hosts []string, life time.Duration) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return wholefile.WithLock(folder, func() error { return issue(caKey, dir, name, hosts, life) })
}

func issue(caKey, dir, name string, hosts []string, life time.Duration) error {
	ca, err := authority(dir, caKey)
	if err != nil {
		return err
	}
	node := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{nodeUnit}, SerialNumber: time.Now().UTC().Format(madeLayout)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			node.IPAddresses = append(node.IPAddresses, ip)
		} else {
			node.DNSNames = append(node.DNSNames, host)
		}
	}
	return sign(dir, name, node, life, &ca)
}

// sign is signInto with the usual files.
func sign(dir, name string, c *x509.Certificate, life time.Duration, ca *tls.Certificate) error {
	cert, key := Paths(dir, name)
	return signInto(cert, key, c, life, ca)
}

func authority(dir, key string) (tls.Certificate, error) {
	cert, _ := Paths(dir, Authority)
	if _, err := os.Stat(cert); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(key); err == nil {
			return tls.Certificate{}, fmt.Errorf("%s is an authority's key, but %s is missing; put that back, or move the key away to make a new authority", key, cert)
		}
		err = signInto(cert, key, &x509.Certificate{
			Subject:  pkix.Name{CommonName: "Verdict authority " + rand.Text()[:8]},
			KeyUsage: x509.KeyUsageCertSign,
			IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}, 10*Year, nil)
		if err != nil {
			return tls.Certificate{}, err
		}
	}
	pair, err := loadPair(textfile.Read, cert, key)
	if _, unread := errors.AsType[*fs.PathError](err); err != nil && !unread {
		err = fmt.Errorf("%s and %s: %w; if the folder was renamed, give its authority's key with --ca-key", cert, key, err)
	}
	return pair, err
}

// signInto makes a key and its certificate, which signs itself if ca is nil.
func signInto(certPath, keyPath string, c *x509.Certificate, life time.Duration, ca *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if ca == nil {
		c.NotBefore = time.Now().Add(-backdate)
		ca = &tls.Certificate{Leaf: c, PrivateKey: key}
	}
	// All begin with their authority, so no clock is too far behind for one of them and right for another.
	c.NotBefore, c.NotAfter = ca.Leaf.NotBefore, time.Now().Add(life)
	certDER, err := x509.CreateCertificate(rand.Reader, c, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := create(keyPath, 0o600, "PRIVATE KEY", keyDER); err != nil {
		return err
	}
	err = create(certPath, 0o644, "CERTIFICATE", certDER)
	if err != nil {
		os.Remove(keyPath) // it would not fit a certificate that is there, and would block the next run
	}
	return err
}

func create(path string, mode fs.FileMode, kind string, der []byte) error {
	err := wholefile.Create(path, mode, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists; to replace a certificate, first remove it and its key", path)
	}
	return err
}
