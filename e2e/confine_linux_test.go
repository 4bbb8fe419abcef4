package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A confinement is what systemd does for a unit before it executes the command. Here the test's own binary does it.
type confinement struct {
	Binary, Writable string
	Files            uint64
	Umask            int
	Filter           []unix.SockFilter
}

const confineFlag = "-confine-as"

func init() {
	if len(os.Args) > 2 && os.Args[1] == confineFlag {
		var c confinement
		orPanic(json.Unmarshal([]byte(os.Args[2]), &c))
		c.execute(os.Args[3:])
	}
}

func orPanic(err error) {
	if err != nil {
		panic(err)
	}
}

func (c confinement) execute(args []string) {
	runtime.LockOSThread()
	if unix.Unshare(unix.CLONE_NEWNS) == nil { // only root may
		orPanic(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
		orPanic(unix.Mount(c.Writable, c.Writable, "", unix.MS_BIND, ""))
		orPanic(unix.Mount("/dev/shm", "/dev/shm", "", unix.MS_BIND, ""))
		orPanic(unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
		for _, path := range []string{c.Writable, "/dev/shm"} {
			orPanic(unix.MountSetattr(unix.AT_FDCWD, path, 0, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}))
		}
		for capability := uintptr(0); unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0) == nil; capability++ {
		}
	}
	var files syscall.Rlimit
	orPanic(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	most := min(c.Files, files.Max)
	orPanic(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: most, Max: most}))
	unix.Umask(c.Umask)
	orPanic(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := unix.SockFprog{Len: uint16(len(c.Filter)), Filter: &c.Filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		panic(errno)
	}
	panic(syscall.Exec(c.Binary, append([]string{c.Binary}, args...), os.Environ()))
}

// wrap returns a program that runs verdict as u would, and lets it write only in the given folder.
// If strict, a call that u does not list kills it. If not, it has u's penalty, and only the calls of u's groups.
func (u unit) wrap(t *testing.T, writable string, strict bool) string {
	needProgram(t, "systemd-analyze", "systemd")
	files, err := strconv.ParseUint(u["LimitNOFILE"][0], 10, 64)
	must(t, err)
	umask, err := strconv.ParseInt(u["UMask"][0], 8, 0)
	must(t, err)
	text, err := json.Marshal(confinement{binary(t), writable, files, int(umask), u.filter(t, strict)})
	must(t, err)
	self, err := os.Executable()
	must(t, err)
	path := filepath.Join(t.TempDir(), "verdict")
	must(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec '%s' %s '%s' \"$@\"\n", self, confineFlag, text), 0o755))
	return path
}

func (u unit) filter(t *testing.T, strict bool) []unix.SockFilter {
	const numberAt, firstArgumentAt = 0, 16 // in struct seccomp_data
	var program []unix.SockFilter
	add := func(code uint16, k uint32, skipUnless int) {
		program = append(program, unix.SockFilter{Code: code, K: k, Jf: uint8(skipUnless)})
	}
	allow := func(k uint32) {
		add(unix.BPF_JMP|unix.BPF_JEQ, k, 1)
		add(unix.BPF_RET, unix.SECCOMP_RET_ALLOW, 0)
	}
	families := u["RestrictAddressFamilies"]
	add(unix.BPF_LD|unix.BPF_ABS, numberAt, 0)
	add(unix.BPF_JMP|unix.BPF_JEQ, unix.SYS_SOCKET, 2*len(families)+2)
	add(unix.BPF_LD|unix.BPF_ABS, firstArgumentAt, 0)
	for _, family := range families {
		allow(map[string]uint32{"AF_INET": unix.AF_INET, "AF_INET6": unix.AF_INET6, "AF_UNIX": unix.AF_UNIX}[family])
	}
	add(unix.BPF_RET, unix.SECCOMP_RET_ERRNO|uint32(unix.EAFNOSUPPORT), 0)

	numbers := callNumbers(t)
	listed := slices.DeleteFunc(slices.Clone(u["SystemCallFilter"]), func(name string) bool { return !strict && name[0] != '@' })
	for _, name := range expandCalls(t, append(listed, "@default")...) {
		if number, exists := numbers[name]; exists {
			allow(number)
		}
	}
	if !strict && slices.Equal(u["SystemCallErrorNumber"], []string{"EPERM"}) {
		add(unix.BPF_RET, unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM), 0)
	} else {
		add(unix.BPF_RET, unix.SECCOMP_RET_KILL_PROCESS, 0)
	}
	return program
}

// callNumbers reads this architecture's system calls from the source of package unix.
func callNumbers(t *testing.T) map[string]uint32 {
	dir, err := exec.Command("go", "list", "-f", "{{.Dir}}", "golang.org/x/sys/unix").Output()
	must(t, err)
	source := textOf(t, strings.TrimSpace(string(dir)), "zsysnum_linux_"+runtime.GOARCH+".go")
	numbers := map[string]uint32{}
	for _, m := range regexp.MustCompile(`SYS_(\w+) += (\d+)`).FindAllStringSubmatch(source, -1) {
		number, _ := strconv.Atoi(m[2])
		numbers[strings.ToLower(m[1])] = uint32(number)
	}
	return numbers
}
