package sleep

import "time"

// InThread is an ordinary sleep on Windows, for which only the client is built.
func InThread(d time.Duration) { time.Sleep(d) }
