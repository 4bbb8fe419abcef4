package engine

import (
	"slices"

	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/settle"
)

// This file tells a large command or reply that is on its way from a node that is silent.
// A ping waits behind either, and to send the request elsewhere only slows a narrow link further.
//
// A part of a reply counts as hearing from the node. A large command is followed by a ping
// of its own, its receipt. Until that is answered, the monitor watches the command's bytes leave.

// bulky is the size above which a command or a reply may take long on a link.
const bulky = 32 << 10

// An upload is a large command whose receipt has not been answered.
type upload struct {
	size int
	end  int64 // its place in all that the connection sends
}

// beginUpload follows the queueing of a large command. The lock is held.
func (c *conn) beginUpload(of *exchange, size int) {
	c.uploads = append(c.uploads, upload{size, c.taken + int64(len(c.out))})
	c.node.uploads.Add(1)
	c.out = appendPing(c.out)
	c.queued = append(c.queued, exchange{group: of.group, kind: receipt, sent: of.sent})
}

// endUpload follows the answer to a receipt, or its loss.
func (c *conn) endUpload() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uploads = c.uploads[1:]
	c.node.uploads.Add(-1)
}

// write sends a batch. During an upload it does so in pieces, so that progress shows.
func (c *conn) write(batch []byte, uploading bool) error {
	most := len(batch)
	if uploading {
		most = bulky
	}
	for piece := range slices.Chunk(batch, most) {
		if err := rawsocket.Write(c.socket.Conn, piece); err != nil {
			return err
		}
		c.written.Add(int64(len(piece)))
	}
	return nil
}

// watchUpload notes whether more of the oldest upload has left, and returns its size, or
// zero. Later bytes do not count: the machine of a frozen node takes megabytes of them.
// Only the monitor calls it.
func (c *conn) watchUpload(now settle.Time) int {
	c.mu.Lock()
	var oldest upload
	if len(c.uploads) > 0 {
		oldest = c.uploads[0]
	}
	c.mu.Unlock()
	if oldest.size == 0 || !c.isOpen.Load() {
		return 0
	}
	left := c.written.Load() - int64(rawsocket.Unacknowledged(c.socket.Conn))
	left = min(left, oldest.end)
	if left > c.left {
		c.left = left
		c.moved.Store(int64(now))
		c.node.uploaded = now
	}
	return oldest.size
}

// notePart records that so many bytes of a reply have come, and the rest has not.
func (c *conn) notePart(size int) {
	n, now := c.node, c.node.client.Now()
	c.moved.Store(int64(now))
	n.heard.Store(int64(now))
	if size > bulky {
		n.download.Store(int64(max(size, n.recentDownload(now))))
		n.downloaded.Store(int64(now))
	}
}

// recentDownload returns the size of the largest reply that was lately on its way, or zero.
func (n *node) recentDownload(now settle.Time) int {
	if now-settle.Time(n.downloaded.Load()) > n.client.electionTimeout() {
		return 0
	}
	return int(n.download.Load())
}

// describeBulk completes l, whose Heard is set.
func (n *node) describeBulk(now settle.Time, l *settle.Link) {
	l.Bulk = n.recentDownload(l.Heard)
	for i := 0; i < len(n.conns) && n.uploads.Load() > 0; i++ {
		if c := n.conns[i].Load(); c != nil {
			l.Bulk = max(l.Bulk, c.watchUpload(now))
		}
	}
	l.Uploaded = n.uploaded
}
