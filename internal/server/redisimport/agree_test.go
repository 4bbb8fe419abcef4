package redisimport

import (
	"testing"
	"time"
)

func TestWhenTwoCopiesOfAKeyAgree(t *testing.T) {
	now := time.Now()
	ends := func(seconds time.Duration) *Key { return &Key{Value: "ann", Expires: now.Add(seconds * time.Second)} }
	lasting := &Key{Value: "ann"}
	for name, c := range map[string]struct {
		inRedis, inVerdict *Key
		agree              bool
	}{
		"the same":                      {lasting, lasting, true},
		"another value":                 {lasting, &Key{Value: "bob"}, false},
		"another value that soon ends":  {ends(1), &Key{Value: "bob", Expires: ends(1).Expires}, false},
		"a slow write":                  {ends(60), ends(70), true},
		"shortened in Redis":            {ends(60), ends(72), false},
		"extended in Redis":             {ends(62), ends(60), false},
		"confirmed in Redis":            {lasting, ends(60), false},
		"lasting in Verdict":            {ends(60), lasting, false},
		"has just expired in Redis":     {nil, ends(5), true},
		"released in Redis":             {nil, ends(60), false},
		"deleted in Redis":              {nil, lasting, false},
		"has expired since it was read": {ends(-30), nil, true},
		"a missing hold":                {ends(5), nil, false},
		"a missing sale":                {lasting, nil, false},
	} {
		reason := tolerance{time.Second, 11 * time.Second}.difference(c.inRedis, c.inVerdict, now)
		if (reason == "") != c.agree {
			t.Errorf("%s: got %q", name, reason)
		}
	}
}
