package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/network/auth"
)

func TestAGatewayWithAStaleSecretDrownsNothingInTheLog(t *testing.T) {
	t.Parallel()
	v := startVault(t)
	gateway, admin := v.dial(t, auth.Reader), v.dial(t, auth.Admin)
	repeat := func(c *conn, times int, code string, args ...any) {
		for range times {
			c.send(args...)
		}
		must(t, c.flush())
		for range times {
			reply, err := c.receive()
			must(t, err)
			same(t, isError(reply, code), true)
		}
	}
	const flood, actions = 2000, 300 // each more than the log's burst
	repeat(gateway, flood, "WRONGPASS", "AUTH", "writer", "stale-secret")
	repeat(gateway, flood, "NOPERM", "VERDICT", "pause")
	repeat(admin, actions, "ERR", "VERDICT", "drain", "no\nsuch node")
	v.dial(t, auth.Guest).expectError("WRONGPASS", "AUTH", "admin", "mistyped")
	v.dial(t, auth.Guest).expectError("WRONGPASS", "AUTH", v.secrets[auth.Admin], "admin")
	v.dial(t, auth.Writer).expectError("NOPERM", "CLIENT", "LIST")
	v.dial(t, auth.Guest).expectError("NOAUTH", "VERDICT", "top")
	v.dial(t, auth.Guest).expectError("NOAUTH", "SLOWLOG", "GET")
	gateway.expectError("NOPERM", "SLOWLOG", "RESET")
	gateway.expectError("NOPERM", "CONFIG", "SET", "slowlog-max-len", 0)
	same(t, strings.Contains(fmt.Sprint(gateway.do("VERDICT", "top")), `"tags"`), true)
	admin.do("VERDICT", "status")
	admin.do("VERDICT", "config")

	web := http.Client{Transport: &http.Transport{TLSClientConfig: v.trust, DisableKeepAlives: true}}
	res, err := web.Get(strings.Replace(v.node.URL("/"), "//", "//reader:mistyped@", 1))
	must(t, err)
	res.Body.Close()
	admin.do("VERDICT", "rebalance")

	var log string
	eventually(t, "the last action is logged", func() bool {
		text, err := os.ReadFile(v.node.Data + ".log")
		must(t, err)
		log = string(text)
		return strings.Contains(log, `action=rebalance arg="" user=admin from=`+admin.LocalAddr().String())
	})
	for pattern, want := range map[string][2]int{
		`"login failed" .*user=writer from=127.* for=RESP`: {1, 2},
		`"login failed again" .*user=writer`:               {9, 20},
		`"login failed" .*user=admin`:                      {1, 1},
		`"login failed" .*user=\(unknown\)`:                {1, 1},
		`"login failed" .*user=reader .*for=HTTP`:          {1, 1},
		`"permission denied.*user=reader .*verdict pause`:  {10, 22},
		`"permission denied" .*user=writer .*client\|list`: {1, 1},
		`"admin action" .*action=drain`:                    {actions, actions},
		`"admin action failed" .*action=drain`:             {actions, actions},
		`action=(status|config|top)|(?m:^such node)`:       {0, 0},
		`stale-secret|mistyped|` + v.secrets[auth.Admin]:   {0, 0},
	} {
		if got := len(regexp.MustCompile(pattern).FindAllString(log, -1)); got < want[0] || got > want[1] {
			t.Errorf("%d lines match %s, want %v", got, pattern, want)
		}
	}
}
