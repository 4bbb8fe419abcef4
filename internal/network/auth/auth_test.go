package auth

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

// addWriter adds a user to the file at path, and returns what that user would show.
func addWriter(t *testing.T, path, name string) Credential {
	must(t, AddUser(path, name, Writer, path+name))
	secret, err := ReadSecret(path + name)
	must(t, err)
	return NewCredential([]byte(name), []byte(secret))
}

func TestUsersThatAreAddedAtOnceAreAllKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	added := make([]Credential, 50)
	var wg sync.WaitGroup
	for i := range added {
		wg.Go(func() { added[i] = addWriter(t, path, fmt.Sprint("gateway", i)) })
	}
	wg.Wait()
	var users Users
	must(t, users.Load(textfile.Read, path))
	for _, c := range added {
		if users.Role(c) != Writer {
			t.Fatalf("%s is lost", c.name)
		}
	}
}

func TestAUserIsAddedToAFileAsEditorsSaveIt(t *testing.T) {
	for name, save := range map[string]func(string) (string, error){
		"no last line end": func(s string) (string, error) { return strings.TrimSpace(s), nil },
		"bare CR":          func(s string) (string, error) { return "# users\r" + strings.ReplaceAll(s, "\n", "\r"), nil },
		"UTF-16LE":         unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
		"UTF-16BE":         unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String,
	} {
		path := filepath.Join(t.TempDir(), "users")
		ann := addWriter(t, path, "ann")
		text, _ := os.ReadFile(path)
		saved, _ := save(string(text))
		must(t, os.WriteFile(path, []byte(saved), 0o600))
		bob := addWriter(t, path, "bob")
		var users Users
		if err := users.Load(textfile.Read, path); err != nil || users.Role(ann) != Writer || users.Role(bob) != Writer {
			t.Errorf("%s: a user is lost: %v", name, err)
		}
	}
}

func TestASecretThatIsGoneFromABadFileIsRevoked(t *testing.T) {
	for _, edited := range []string{"// ANN BOB", "nonsense\nBOB", "", "deleted"} {
		path := filepath.Join(t.TempDir(), "users")
		ann, bob := addWriter(t, path, "ann"), addWriter(t, path, "bob")
		var users Users
		must(t, users.Load(textfile.Read, path))
		text, _ := os.ReadFile(path)
		lines := strings.SplitAfter(string(text), "\n")
		must(t, os.WriteFile(path, []byte(strings.NewReplacer("ANN", lines[0], "BOB", lines[1]).Replace(edited)), 0o600))
		if edited == "deleted" {
			must(t, os.Remove(path))
		}
		err := users.Load(textfile.Read, path)
		if err == nil || users.Role(ann) != Guest || (users.Role(bob) == Writer) != strings.Contains(edited, "BOB") {
			t.Errorf("%q: ann is a %v and bob a %v, with the error %v", edited, users.Role(ann), users.Role(bob), err)
		}
	}
}

func TestAFileThatCannotBeReadRevokesEverySecret(t *testing.T) {
	for errno, want := range map[syscall.Errno]Role{syscall.EACCES: Guest, syscall.EIO: Guest, syscall.EMFILE: Writer} {
		path := filepath.Join(t.TempDir(), "users")
		ann := addWriter(t, path, "ann")
		var users Users
		must(t, users.Load(textfile.Read, path))
		err := users.Load(func(string) ([]byte, error) { return nil, &os.PathError{Op: "open", Path: path, Err: errno} }, path)
		if err == nil || users.Role(ann) != want {
			t.Errorf("%v: ann is a %v, with the error %v", errno, users.Role(ann), err)
		}
	}
}
