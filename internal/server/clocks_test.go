package server

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
)

func TestALossyRecoveryNeedsClocksThatAgree(t *testing.T) {
	t.Parallel()
	r := lostGroup(t)
	recoverWith := func(skew time.Duration) (recoveries []Recovery) {
		req := acceptingLoss("n1", "n2")
		req.Clock = time.Now().Add(skew).UnixMilli()
		arg, _ := json.Marshal(req)
		text, err := client.Admin(r.ctx, r.cfgs[0].Addr, client.Options{}, "recover", arg)
		r.must(err)
		r.must(json.Unmarshal(text, &recoveries))
		return recoveries
	}
	for _, skew := range []time.Duration{-time.Minute, time.Minute} {
		if got := recoverWith(skew)[0]; got.Outcome != "failed" || !strings.Contains(got.Reason, "must agree") {
			t.Errorf("with a clock %v off: %+v", skew, got)
		}
	}
	if got := recoverWith(0)[0]; got.Outcome != "recovered" {
		t.Errorf("with clocks that agree: %+v", got)
	}
}

func TestARestoreNeedsClocksThatAgree(t *testing.T) {
	r := newRig(t, 1)
	req := r.initRequest()
	req.Clock = time.Now().Add(time.Minute).UnixMilli()
	if err := r.admin(0, "restore-plan", req); err == nil || !strings.Contains(err.Error(), "must agree") {
		t.Errorf("got %v", err)
	}
}
