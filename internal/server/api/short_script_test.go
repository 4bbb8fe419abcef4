package api

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestAScriptThatWorksOnLongStringsIsNotShort(t *testing.T) {
	bug := mark.OpenBug(t, "scout-4", "passes for short")
	r, short := start(t), make(chan bool, 1)
	r.with(func() {
		r.override = func(r *request.Request) {
			r.Outcome = outcome.Refusal(outcome.Cancelled)
			short <- isShortScript(r.Write)
		}
	})
	source := "local--[[]]s='x';" + strings.Repeat("s=s..s;", 17) + strings.Repeat("s=s:upper();", 50)
	r.dial().expect("EVAL "+source+" 1 a", "-NOTREADY …")
	if <-short {
		bug.Error("the script passes for short")
	}
}
