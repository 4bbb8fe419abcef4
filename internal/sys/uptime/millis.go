package uptime

import "time"

// Millis returns the milliseconds since boot, with any for which the machine was suspended. It is zero if the system cannot tell.
func Millis() int64 { return sinceBoot().Milliseconds() }

// A Cache gives what [Millis] would, with at most one system call in a millisecond. The zero value is ready.
type Cache struct {
	millis int64
	read   time.Time     // just before that was
	lasts  time.Duration // from then
}

// Millis is given a reading of the time that has just been taken. A suspension shows in its wall clock.
func (c *Cache) Millis(now time.Time) int64 {
	byWall := time.Duration(now.UnixNano() - c.read.UnixNano())
	if now.Sub(c.read) >= c.lasts || byWall >= c.lasts || byWall < 0 {
		up := sinceBoot()
		*c = Cache{up.Milliseconds(), now, time.Millisecond - up%time.Millisecond}
	}
	return c.millis
}
