package e2e

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

const defaultProxyTimeout = "2.5s"

func TestLibrariesLoadAMillionKeysThroughTheProxy(t *testing.T) {
	mark.Large(t)
	loadMillions(t, startSidecar(t, startCluster(t, local.Config{}), "--timeout", defaultProxyTimeout).url(), "", nil)
}

func TestLibrariesLoadAMillionKeysThroughTheProxyOverTLS(t *testing.T) {
	mark.Large(t)
	v, p := startVault(t), newSidecar(t)
	p.start(v.Addrs(), slices.Concat(v.Access(auth.Writer).Flags(), v.listenFlags(t), []string{"--timeout", defaultProxyTimeout})...)
	proxy := url.URL{Scheme: "rediss", Host: p.addr, User: url.UserPassword(auth.Writer.String(), v.secrets[auth.Writer])}
	loadMillions(t, proxy.String(), v.Access(auth.Writer).TLSCA, v.trust)
}

// loadMillions has four libraries load at once, at their defaults and with no adapter. Each sets PREFIX:i to i with NX, so that
// a write which ran twice shows too. The programs take the URL, the authority's file, the prefix, and the two numbers.
func loadMillions(t *testing.T, proxy, ca string, trust *tls.Config) {
	const keys, pipeline = 1_000_000, 50_000
	libraries := []string{"redis-py", "ioredis", "node-redis", "go-redis"}
	python := needNewestRedisPy(t)
	needNodeModules(t, "e2e/testdata/node")
	options, err := redis.ParseURL(proxy)
	must(t, err)
	options.TLSConfig = trust
	r := redis.NewClient(options)
	defer r.Close()
	eventually(t, "the proxy serves", func() bool { return r.DBSize(t.Context()).Err() == nil })
	var loads sync.WaitGroup
	for _, library := range libraries {
		loads.Go(func() {
			t.Run(library, func(t *testing.T) {
				args := []string{proxy, ca, library, strconv.Itoa(keys), strconv.Itoa(pipeline)}
				switch library {
				case "go-redis":
					loadInGoRedis(t, r, library, keys, pipeline)
				case "redis-py":
					output(t, "", python, append([]string{"testdata/redis_py_load.py"}, args...)...)
				default:
					output(t, "", "node", append([]string{"testdata/node/load.mjs"}, args...)...)
				}
				for i := keys - 1; i >= 0; i -= 9973 {
					same(t, r.Get(bounded(t), fmt.Sprint(library, ":", i)).Val(), i)
				}
			})
		})
	}
	loads.Wait()
	same(t, r.DBSize(bounded(t)).Val(), len(libraries)*keys)
}

func loadInGoRedis(t *testing.T, r *redis.Client, prefix string, keys, size int) {
	ctx := bounded(t)
	for start := 0; start < keys; start += size {
		p := r.Pipeline()
		for i := start; i < start+size; i++ {
			p.Do(ctx, "SET", fmt.Sprint(prefix, ":", i), i, "NX")
		}
		_, err := p.Exec(ctx) // which is redis.Nil if a key was there
		must(t, err)
	}
}
