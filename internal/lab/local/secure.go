package local

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
)

// Access is what a client needs to use a secure cluster. For any other it is zero.
type Access struct {
	TLSCA      string `json:"tls_ca,omitempty"`
	User       string `json:"user,omitempty"`
	SecretFile string `json:"secret_file,omitempty"`
}

// Flags returns a as the flags of a verdict command.
func (a Access) Flags() []string {
	if a == (Access{}) {
		return nil
	}
	return []string{"--tls-ca", a.TLSCA, "--user", a.User, "--secret-file", a.SecretFile}
}

// keys is what secures a cluster. For any other it is zero.
type keys struct {
	serveFlags []string
	access     map[auth.Role]Access
	tls        *tls.Config
	secret     string // the reader's
}

// Access returns the means to be the user that is named after role.
func (c *Cluster) Access(role auth.Role) Access { return c.keys.access[role] }

// makeKeys makes what dir lacks: one certificate for all nodes, and a user for each role.
func makeKeys(dir string) (k keys, err error) {
	missing := func(path string) bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	}
	ca, _ := certs.Paths(dir, certs.Authority)
	cert, key := certs.Paths(dir, "node")
	users := filepath.Join(dir, "users")
	if missing(cert) {
		if err := certs.Issue(dir, "node", nil, 10*certs.Year); err != nil {
			return k, err
		}
	}
	k.serveFlags = []string{"--tls-ca", ca, "--tls-cert", cert, "--tls-key", key, "--users", users}
	k.access = map[auth.Role]Access{}
	for role := auth.Reader; role <= auth.Admin; role++ {
		a := Access{ca, role.String(), filepath.Join(dir, role.String()+".secret")}
		k.access[role] = a
		if missing(a.SecretFile) {
			if err := auth.AddUser(users, a.User, role, a.SecretFile); err != nil {
				return k, err
			}
		}
	}
	k.tls, err = certs.Trust(ca)
	if err != nil {
		return k, err
	}
	k.secret, err = auth.ReadSecret(k.access[auth.Reader].SecretFile)
	return k, err
}

// URL returns the address of a page on the node's HTTP port.
func (n *Node) URL(path string) string {
	if n.cluster.cfg.Secure {
		return "https://" + n.Admin + path
	}
	return "http://" + n.Admin + path
}
