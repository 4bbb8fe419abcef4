# shut-1. A shut window hid a hang-up, and leases were renewed

**Found by** TestAHangUpBehindFlowingInputEndsALeaseOnceThatIsRead, which failed with the race detector on a busy machine.

**The cause.** A node took a hang-up for hidden only if 32 KiB were unread. But the kernel counts all of a buffer's memory until its last byte has been read, and had shut the window at 24,549 bytes.
The client's close waited behind 4 MB in its own machine. The node counted it as seen, read no further, and went on renewing the leases of its plain writes.

**A first fix only moved the limit,** to 8 KiB. With eight copies on five cores, that test still hung in 2 runs of 37, and a trace showed a window shut at 5,992 bytes. With a small receive buffer it shuts at 100 bytes, every time.

**The fix.** No count of bytes can tell, so the node asks for the window. If anything is unread, and the window has no room for one of the client's full segments, a hang-up may be hidden.
That also covers a window of a few hundred bytes, which a sender leaves unused for 200 ms. A reader that waits uses the same rule to end its connection's blocks.

**The dating of bursts** in `arrival/conn.go` also has a limit of 32 KiB, and is unchanged. It counts all that a burst has brought, not what is unread. An empty socket offers its window whatever the buffers cost, and a window never shrinks.
On loopback, a fresh connection took 94 kB in writes of one byte, and 128 kB in large ones.

**What remains.** Before Linux 6.2 the window is unknown, and the limit of 8 KiB stays.

**Test.** TestAWindowThatIsShutWithLittleUnreadHidesAHangUp shuts the window at will, and fails each time with the first fix.
