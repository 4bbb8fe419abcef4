package api

import (
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A proxy of 1b9dac7c stops at the type of a collection, and cuts its replies short. Such a proxy greets a node
// exactly as one of b01ab46a does, which must be served at level 11. From the next level on, a proxy gets
// nothing of a collection until it has shown that it knows them: by a later greeting, or by a command for one.

// judgeProxy sets [front.Style.MayLackCollections]. If the proxy has sent a valid command, check is how that was checked.
func (c *conn) judgeProxy(check func(cluster.Level) error) {
	if c.proxy == nil || c.knowsCollections {
		return
	}
	select {
	case <-c.server.attached:
	default:
		return
	}
	c.knowsCollections = check != nil && check(cluster.CollectionLevel-1) != nil
	c.MayLackCollections = !c.knowsCollections && c.level() >= cluster.KnownProxyLevel
}

const errOldProxy failure = "ERR this proxy's release may be too old to list collections, such as those of carts; upgrade the proxy"

// keysForm returns the form for a query that finds keys, whose types a proxy may name.
func (c *conn) keysForm() front.Form {
	if c.MayLackCollections {
		return c.server.formWithoutCollections
	}
	return encodedItemsForm
}

// formWithoutCollections logs its refusal, since an old proxy gives its client an error of its own instead.
func (s *Server) formWithoutCollections(dst []byte, k *front.Call) []byte {
	for it := range k.Request().Items.All() {
		if it.Type.IsCollection() {
			s.oldProxy.Do(func() {
				s.cfg.Logger.Warn("a proxy may be too old to list collections, so its clients get REFUSED for such listings; upgrade the proxy")
			})
			return wording.AppendFailure(dst, errOldProxy)
		}
	}
	return encodedItemsForm(dst, k)
}
