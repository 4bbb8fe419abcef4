package api

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// checkLevel refuses a command that some node of the cluster may lack.
// A proxy does not know the level, and leaves that to the node that gets the encoded command.
func (c *conn) checkLevel(s *spec) error {
	if s.row == nil || s.row.Level == 0 || c.server.cfg.Proxy {
		return nil
	}
	if err := c.needNode(); err != nil {
		return err
	}
	return s.row.CheckLevel(c.level())
}

// checkScriptLevel is checkLevel for a source.
func (c *conn) checkScriptLevel(source []byte) error {
	if syntax.ScriptLevel(source) == 0 || c.server.cfg.Proxy {
		return nil
	}
	if err := c.needNode(); err != nil {
		return err
	}
	return syntax.CheckScriptLevel(source, c.level())
}

// level returns the cluster's. The node must be attached.
func (c *conn) level() cluster.Level {
	m, _ := c.server.backend.Map()
	return m.CurrentLevel()
}
