package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// A tag that a page would take for markup, a terminal for a command, and JSON for a mistake; and how it is shown.
const oddTag, oddTagShown = "<i>é</i>\x1b[2J\n\xff", `<i>é</i>\x1b[2J\n\xff`

// browse sends a pipeline of reads and writes, of which a tenth are for oddTag.
func (c *conn) browse() {
	const commands = 400
	for i := range commands {
		key := fmt.Sprintf("{show %d}seat", i)
		if i%10 == 0 {
			key = fmt.Sprintf("{%s}seat %d", oddTag, i)
		}
		if i%40 < 10 {
			c.send("SET", key, "ann")
		} else {
			c.send("GET", key)
		}
	}
	must(c.t, c.flush())
	for range commands {
		_, err := c.receive()
		must(c.t, err)
	}
}

func TestTopNamesATagWithATenthOfTheTraffic(t *testing.T) {
	t.Parallel()
	for _, through := range []string{"node", "proxy"} {
		t.Run(through, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, withoutElections)
			entry := c.Nodes()[1]
			addr := entry.Addr
			if through == "proxy" {
				addr = startSidecar(t, c).addr
			}
			conn := dial(t, addr)
			conn.expect("OK", "CLIENT", "SETNAME", "gateway")

			var top server.Top
			ask := func() {
				out, err := c.Run(bounded(t), "top", "--json")
				must(t, err)
				top = server.Top{}
				must(t, json.Unmarshal([]byte(out), &top))
			}
			eventually(t, "the tag is first, with its share of reads and of writes", func() bool {
				conn.browse()
				ask()
				return len(top.Tags) > 0 && top.Tags[0].Name == oddTagShown && top.Groups[0].Work > 0 &&
					math.Abs(top.Tags[0].Sum()/top.Total.Sum()-0.1) < 0.02 && math.Abs(top.Total.Writes/top.Total.Sum()-0.25) < 0.05
			})
			same(t, top.Tags[0].Group, cluster.GroupOf(cluster.SlotOfTag([]byte(oddTag)), len(top.Groups)))
			if through == "node" {
				same(t, top.Nodes[0].Name, entry.Name)
				same(t, top.Clients[0].Name, "127.0.0.1 gateway")
			}

			eventually(t, "the table shows it as text", func() bool {
				conn.browse()
				out, err := c.Run(bounded(t), "top")
				must(t, err)
				return strings.Contains(string(out), "  "+oddTagShown+"\n") && !strings.Contains(string(out), "\x1b")
			})

			entry.Kill()
			eventually(t, "traffic that has ended is gone", func() bool {
				ask()
				return !strings.Contains(fmt.Sprint(top.Tags), oddTagShown) && fmt.Sprint(top.Silent) == "["+entry.Name+"]"
			})
		})
	}
}

func TestTheStatusPageShowsTheBusiestTagAsText(t *testing.T) {
	heavy(t)
	t.Parallel()
	untimed(t)
	nodes := startCluster(t, withoutElections).Nodes()
	page, conn := openTab(t, "http://"+nodes[0].Admin), dial(t, nodes[1].Addr)
	eventually(t, "the tag and a group are listed", func() bool {
		conn.browse()
		return page.text("#busy-tags li:first-child b") == oddTagShown && strings.HasPrefix(page.text("#busy-groups b"), "group ")
	})
}
