package fastexit

import (
	"math"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A call is a system call's number and arguments.
type call [4]uintptr

// The memory holder has no thread of the Go runtime's and no stack, so it can run
// no Go. Its life is a list of system calls. All that it reads is here, where
// nothing moves or is collected.
var (
	life    [6]call
	name    [16]byte
	nothing byte
)

// spawn starts a process in this address space that makes the calls from first
// on, the last of which must be exit. It returns its ID, or a negated errno.
func spawn(first *call) int

func startHolder() (int, error) {
	// A memory holder that could not let go of our files would keep them open.
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, 0); err != nil {
		return 0, os.NewSyscallError("close_range", err)
	}
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, os.NewSyscallError("pipe2", err)
	}
	defer unix.Close(pipe[0])

	copy(name[:], Name)
	life = [...]call{
		{unix.SYS_SETSID}, // so that a signal to our process group neither kills nor stops it
		{unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(&name))},
		{unix.SYS_DUP2, uintptr(pipe[0]), 0},
		{unix.SYS_CLOSE_RANGE, 1, math.MaxUint32},
		{unix.SYS_READ, 0, uintptr(unsafe.Pointer(&nothing)), 1},
		{unix.SYS_EXIT},
	}
	pid, err := spawnDeaf(&life[0])
	if err != nil {
		unix.Close(pipe[1])
	}
	return pid, err
}

// spawnDeaf spawns a process with every signal blocked, since it inherits the runtime's handlers.
func spawnDeaf(first *call) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	all.Val[0] = math.MaxUint64
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before); err != nil {
		return 0, os.NewSyscallError("sigprocmask", err)
	}
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)

	pid := spawn(first)
	if pid < 0 {
		return 0, os.NewSyscallError("clone", unix.Errno(-pid))
	}
	return pid, nil
}
