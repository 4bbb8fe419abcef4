package engine

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

func TestAnswerAfterATransactionsIsDecoded(t *testing.T) {
	r := resp.Reply("*6\r\n$9\r\ncommitted\r\n:1\r\n:2\r\n:3\r\n:0\r\n*2\r\n*1\r\n_\r\n-ERR syntax error\r\n" + "*1\r\n$4\r\nopen\r\n")
	first, err := decodeAnswer(&r)
	if err != nil || first.err != nil || first.Result.Kind != value.Array {
		t.Fatalf("got %+v, %v", first, err)
	}
	if second, err := decodeAnswer(&r); err != nil || second.Status != outcome.Open {
		t.Fatalf("then got %+v, %v", second, err)
	}
}

// This is the reply that api's TestACommittedTransactionStaysSoIfItsResponseCannotBeFetched expects of CANCEL and FATE.
func TestATransactionWhoseReplyIsOutOfReachHasWon(t *testing.T) {
	r := resp.Reply("*6\r\n$9\r\ncommitted\r\n:3\r\n:7\r\n:1\r\n:0\r\n-COMMITTED the transaction took effect, so do not send it again\r\n")
	a, err := decodeAnswer(&r)
	if err != nil || a.Status != outcome.Committed || a.Result.Kind != value.Missing || !a.Result.Won() || a.err != nil {
		t.Errorf("got %+v, %v; want an executed transaction, and no error that says that nothing was changed", a, err)
	}
}
