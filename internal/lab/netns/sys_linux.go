package netns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// isolatedVariable is set in a process that Isolate started.
const isolatedVariable = "VERDICT_ISOLATED"

// ErrUnavailable says that this machine or user cannot create network namespaces.
var ErrUnavailable = errors.New("network namespaces are not available; run this on Linux, as root or with user namespaces allowed")

// Isolated reports whether Isolate started this process.
func Isolated() bool { return os.Getenv(isolatedVariable) != "" }

// Isolate runs this program again, with args, in a new network namespace, and
// waits for it. That process must call [Init] before it uses the network.
func Isolate(ctx context.Context, args []string) error {
	runtime.LockOSThread() // Pdeathsig is sent when this thread ends
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolatedVariable+"=1"), os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return cmd.Wait()
}

// Init prepares the namespace of a process that Isolate started. Only the first call does anything.
func Init() error { return initOnce() }

var initOnce = sync.OnceValue(func() error {
	if !Isolated() {
		return errors.New("this process shares the machine's network, which must not be changed")
	}
	return configure()
})

// newNamespace moves the calling thread to a new namespace, which lasts while the file is open.
func newNamespace() (*os.File, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	return os.Open("/proc/thread-self/ns/net")
}

// Enter moves the calling thread, which must be locked and never used again, into the host.
func (h *Host) Enter() error { return unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET) }

func openTUN(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

func setOffload(device *os.File, segmentation bool) error {
	flags := unix.TUN_F_CSUM
	if segmentation {
		flags |= unix.TUN_F_TSO4
	}
	raw, err := device.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.IoctlSetInt(int(fd), unix.TUNSETOFFLOAD, flags) })
	return errors.Join(closed, err)
}
