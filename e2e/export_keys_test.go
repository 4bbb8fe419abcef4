package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

func TestAnExportTakesANewSecretAndEndsWithoutOne(t *testing.T) {
	heavy(t)
	t.Parallel()
	c, dir := startCluster(t, local.Config{Nodes: 3, Groups: 2, Secure: true}), t.TempDir()
	reader, named, file := c.Access(auth.Reader), c.Nodes()[2], filepath.Join(dir, "sales")
	args := []string{"sh", "-c", `exec "$@" > "$0"`, file, binary(t), "changes", "--addr", named.Addr, "--cursor-file", file + ".cursor", "--timeout", "5s"}
	must(t, os.WriteFile(file, nil, 0o600))
	export := background(t, append(args, reader.Flags()...)...)
	sell := func(seat string) {
		_, err := c.Run(bounded(t), "set", seat, "sold")
		must(t, err)
		eventually(t, seat+" is exported", func() bool { return strings.Contains(textOf(t, file), seat) })
	}
	replaceSecret := func(path string) {
		users := filepath.Join(filepath.Dir(reader.SecretFile), "users")
		var others []byte
		for line := range strings.Lines(textOf(t, users)) {
			if !strings.HasPrefix(line, reader.User) {
				others = append(others, line...)
			}
		}
		before := len(textOf(t, users))
		must(t, auth.AddUser(users, reader.User, auth.Reader, path+".new"))
		must(t, os.Rename(path+".new", path))
		must(t, os.WriteFile(users+".new", append(others, textOf(t, users)[before:]...), 0o600))
		must(t, os.Rename(users+".new", users))
	}

	eventually(t, "both groups are listed", func() bool { return strings.Count(textOf(t, file), `"listed"`) == 2 })
	sell("seat1")
	old := reader
	old.SecretFile = filepath.Join(dir, "old")
	must(t, os.Link(reader.SecretFile, old.SecretFile))
	named.Kill()
	replaceSecret(reader.SecretFile)
	for _, n := range c.Running() {
		eventually(t, "the old secret is refused", func() bool {
			said, _ := exec.Command(binary(t), append([]string{"get", "seat1", "--addr", n.Addr}, old.Flags()...)...).CombinedOutput()
			return strings.Contains(string(said), "WRONGPASS")
		})
	}
	sell("seat2")
	replaceSecret(filepath.Join(dir, "withheld"))
	must(t, named.Start())
	if export.Wait(); export.ProcessState.ExitCode() != 1 {
		t.Errorf("without a valid secret, it ended with %v", export.ProcessState)
	}
}
