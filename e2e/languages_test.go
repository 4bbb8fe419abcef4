package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

// This file installs the packages as users do, once for all tests, and gives the commands that run programs with them.

func (p *sidecar) url() string { return "redis://" + p.addr }

func tempFile(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

var installations sync.Map

// installed returns a folder in which script has run, with the checkout as $0.
func installed(t *testing.T, name, script string) string {
	dir := filepath.Join(binDir, name)
	checkout, err := filepath.Abs("..")
	must(t, err)
	must(t, os.MkdirAll(dir, 0o700))
	install, _ := installations.LoadOrStore(name, sync.OnceValue(func() error {
		cmd := exec.Command("sh", "-ec", script, checkout)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", script, err, out)
		}
		return nil
	}))
	must(t, install.(func() error)())
	// The test cache knows only of the files that this process touches.
	for _, pattern := range []string{"../clients/*/*", "../clients/python/verdict/*", "../clients/java/src/main/java/com/*/*/*", "../examples/*/*", "testdata/conformance/*"} {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			os.Stat(path)
		}
	}
	return dir
}

var pythonWithPip atomic.Pointer[string]

func inPython(t *testing.T, path string) []string {
	if pythonWithPip.Load() == nil { // looking takes over a second
		found := needRedisPy(t)
		if exec.Command(found, "-c", "import setuptools, wheel, pip").Run() != nil {
			missing(t, "pip", "apt-get install python3-pip python3-setuptools python3-wheel")
		}
		pythonWithPip.Store(&found)
	}
	python := *pythonWithPip.Load()
	// It builds in a copy, since pip leaves files beside the source.
	dir := installed(t, "python", `mkdir source; cp -RL "$0/clients/python/pyproject.toml" "$0/clients/python/verdict" source
		`+python+` -m pip install --no-index --no-deps --no-build-isolation --target site ./source`)
	return []string{"env", "PYTHONPATH=" + filepath.Join(dir, "site"), python, path}
}

func inNode(t *testing.T, path string) []string {
	needNodeModules(t, "clients/node")
	dir := installed(t, "node", `npm pack --offline "$0/clients/node"; tar -xf ./*.tgz
		mkdir node_modules; mv package node_modules/verdict-client; ln -s "$0"/clients/node/node_modules/* node_modules`)
	program := filepath.Join(dir, newID().String()+".mjs")
	must(t, os.WriteFile(program, []byte(textOf(t, path)), 0o600))
	return []string{"node", program}
}

func inJava(t *testing.T, class string) []string {
	needProgram(t, "javac", "default-jdk-headless")
	dir := installed(t, "java", `find "$0/clients/java/src" -name '*.java' -exec javac --release 17 -Xlint:all -Werror -d classes {} +
		jar --create --file verdict-client.jar -C classes .
		javac -Xlint:all -Werror -cp verdict-client.jar -d . "$0"/examples/java/*.java "$0"/e2e/testdata/conformance/*.java`)
	return []string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8", "-cp", dir + ":" + filepath.Join(dir, "verdict-client.jar"), class}
}
