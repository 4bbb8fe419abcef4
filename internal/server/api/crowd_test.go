package api

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestANewClientIsToldOfTheCrowd(t *testing.T) {
	r := start(t)
	for range flow.LeastCrowd {
		c := r.dial()
		c.do("HELLO 3")
		c.expect("CLIENT TAGGED", "OK")
		c.do("PING")
	}
	c := r.dial()
	c.do("HELLO 3")
	c.expect("CLIENT SETINFO CREDIT yes", "OK")
	c.expect("CLIENT TAGGED", "OK")
	c.want(">[crowd 64]")
}
