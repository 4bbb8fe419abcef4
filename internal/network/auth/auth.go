// Package auth says who a client is, and which role it has.
//
// A users file has a line for each secret, and may have comments:
//
//	# name   role    digest of the secret
//	gateway  writer  sha256:9f86d081…
//
// Secrets are drawn by [AddUser], never chosen by people. Nobody can search 130
// random bits, so one fast hash protects them as well as a slow one would, and
// checking them cannot be used to exhaust a node.
package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

// A Role says what a client may do. Each includes those before it.
type Role uint8

// The roles. A Guest has not authenticated.
const (
	Guest Role = iota
	Reader
	Writer
	Admin
)

var roleNames = []string{"guest", "reader", "writer", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole reads a role that a user can have.
func ParseRole(word string) (Role, error) {
	if i := slices.Index(roleNames, word); i > 0 {
		return Role(i), nil
	}
	return Guest, errors.New("the role must be reader, writer or admin")
}

// DefaultUser is the name of a client that gives only a secret.
const DefaultUser = "default"

// Users is the content of a users file. A name may have several secrets, so
// that one can be replaced without a gap. It may be loaded again while it is in use.
type Users struct {
	Log                   *slog.Logger // for refusals, or nil
	FailedLogins, Denials Refusals

	current atomic.Pointer[roles]
}

type roles map[Credential]Role

// A Credential is a name, and the digest of a secret.
type Credential struct {
	name   string
	digest [sha256.Size]byte
}

// NewCredential returns what a client has shown.
func NewCredential(name, secret []byte) Credential {
	return Credential{string(name), sha256.Sum256(secret)}
}

// Name returns the user's name.
func (c Credential) Name() string { return c.name }

// Role returns Guest unless the file lists c. The time that it takes
// can tell only of digests, from which no secret follows.
func (u *Users) Role(c Credential) Role { return (*u.current.Load())[c] }

var (
	lineEnd     = regexp.MustCompile(`\r\n?|\n`)
	validName   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	validDigest = regexp.MustCompile(`^sha256:[0-9a-f]{64}$`)
)

// Load replaces u by the good lines of a users file, even if it returns an error: a mistake in the
// file must not keep a secret in force that is gone from it. One that cannot be read has no good lines,
// unless this process is out of descriptors: a flood of connections must not revoke every user.
// The errors quote nothing, in case a secret has been put there.
func (u *Users) Load(read textfile.Reader, path string) error {
	text, err := read(path)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return err
	}
	users := roles{}
	for i, line := range lineEnd.Split(string(text), -1) {
		line, _, _ = strings.Cut(line, "#")
		if bad := users.add(strings.Fields(line)); bad != nil && err == nil {
			err = fmt.Errorf("%s, line %d: %w", path, i+1, bad)
		}
	}
	u.current.Store(&users)
	if len(users) == 0 && err == nil {
		return fmt.Errorf("%s lists nobody; add someone with 'verdict user'", path)
	}
	return err
}

func (u roles) add(words []string) (err error) {
	if len(words) == 0 {
		return nil
	}
	if len(words) != 3 || !validName.MatchString(words[0]) || !validDigest.MatchString(words[2]) {
		return errors.New("want NAME ROLE sha256:DIGEST, as 'verdict user' writes it")
	}
	who := Credential{name: words[0]}
	hex.Decode(who.digest[:], []byte(strings.TrimPrefix(words[2], "sha256:")))
	u[who], err = ParseRole(words[1])
	return err
}

// AddUser draws a secret, writes it to a new file at secretPath, and adds its
// digest to the users file at path. If it fails, it leaves both as they were.
func AddUser(path, name string, role Role, secretPath string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("user %q: use 1 to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit", name)
	}
	secret := rand.Text()
	if err := wholefile.Create(secretPath, 0o600, []byte(secret+"\n")); err != nil {
		return err
	}
	err := appendLine(path, fmt.Sprintf("%s %s sha256:%x", name, role, sha256.Sum256([]byte(secret))))
	if err != nil {
		os.Remove(secretPath)
	}
	return err
}

// appendLine never writes the earlier lines, so it can neither lose one nor bring back one that is being deleted.
func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return wholefile.WithLock(file, func() error {
		saved, err := io.ReadAll(file)
		if err == nil {
			err = wholefile.Append(file, textfile.NextLine(saved, line))
		}
		if err != nil {
			return err
		}
		return file.Sync()
	})
}

// ReadSecret reads a file that [AddUser] wrote.
func ReadSecret(path string) (string, error) {
	text, err := textfile.Read(path)
	text = bytes.TrimSpace(text)
	if err == nil && len(text) == 0 {
		err = fmt.Errorf("%s is empty; 'verdict user' makes a secret", path)
	}
	return string(text), err
}
