package e2e

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// settingsBehindTheProxy returns what the guide's table gives a library, as arguments.
func settingsBehindTheProxy(t *testing.T, library string) string {
	_, row, _ := strings.Cut(textOf(t, "../docs/gateways.md"), "\n| "+library+" | `")
	settings, _, _ := strings.Cut(row, "`")
	return settings
}

// The proxy dies once it has read the write, and is back at once.
func TestWithTheGuidesSettingsNoLibraryResendsAWrite(t *testing.T) {
	t.Parallel()
	node := func(t *testing.T, program string) {
		needNodeModules(t, "e2e/testdata/node")
		output(t, "", "env", "NODE_PATH=testdata/node/node_modules", "node", "-e", program+".catch(() => {}).then(() => process.exit())")
	}
	for library, incr := range map[string]func(t *testing.T, url, settings string){
		"redis-py": func(t *testing.T, url, settings string) {
			output(t, "", needRedisPy(t), "-c", "import redis\nfrom redis.backoff import NoBackoff\nfrom redis.retry import Retry\n"+
				"try: redis.Redis.from_url('"+url+"', "+settings+").incr('n')\nexcept redis.ConnectionError: pass")
		},
		"ioredis": func(t *testing.T, url, settings string) {
			node(t, "new (require('ioredis'))('"+url+"', {"+settings+"}).on('error', () => {}).incr('n')")
		},
		"node-redis": func(t *testing.T, url, settings string) {
			node(t, "require('redis').createClient({url: '"+url+"', "+settings+"}).on('error', () => {}).connect().then((c) => c.incr('n'))")
		},
		"go-redis": func(t *testing.T, url, settings string) {
			options := redis.Options{Addr: strings.TrimPrefix(url, "redis://"), Protocol: 2, ReadTimeout: testTimeout}
			if settings == "MaxRetries: -1" {
				options.MaxRetries = -1
			}
			c := redis.NewClient(&options)
			defer c.Close()
			c.Incr(bounded(t), "n")
		},
	} {
		t.Run(library, func(t *testing.T) {
			var writes atomic.Int64
			incr(t, fakeProxy(t, func(words []any) string {
				if len(words) > 1 && words[1] == "n" && writes.Add(1) == 1 {
					runtime.Goexit() // which closes the connection
				}
				return "$1\r\n2\r\n"
			}), settingsBehindTheProxy(t, library))
			same(t, writes.Load(), 1)
		})
	}
}

func TestTheGuidesWatchForRedisPyTellsALostExecFromAConflict(t *testing.T) {
	t.Parallel()
	recipe := joinMatches("(?s)```python\n(with r.pipeline.*?)```", textOf(t, "../docs/gateways.md"))
	for want, reply := range map[string]string{"held": "*1\r\n+OK\r\n", "start again": "*-1\r\n", "pending": ""} {
		var execs atomic.Int64
		url := fakeProxy(t, func(words []any) string {
			if words[0] == "ONCE" {
				words = words[2:]
			}
			switch words[0] {
			case "GET":
				return "$-1\r\n"
			case "SET":
				return "+QUEUED\r\n"
			case "EXEC":
				if execs.Add(1); reply == "" {
					runtime.Goexit() // which closes the connection
				}
				return reply
			}
			return "+OK\r\n"
		})
		argv := inPython(t, tempFile(t, "watch.py", "import redis, verdict\nr = verdict.once(redis.Redis.from_url('"+url+"'))\n"+recipe))
		same(t, output(t, "", argv[0], argv[1:]...), want+"\n")
		same(t, execs.Load(), 1)
	}
}
