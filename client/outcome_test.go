package client

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

func TestAnExecutedTransactionHasWon(t *testing.T) {
	o := publish(engine.Report{Outcome: outcome.Outcome{Status: Committed, Result: Result{Kind: value.Array}}})
	if !o.Won() || o.Err != nil {
		t.Errorf("won %v, and Err says that nothing was changed: %v", o.Won(), o.Err)
	}
}
