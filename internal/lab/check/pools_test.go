package check

import "testing"

func TestAnOpenWriteLeavesAPoolUndecidedOnlyIfItIsNeeded(t *testing.T) {
	for read, want := range map[string]Status{"3 0 0": Passed, "3 0 2": Undecided} {
		report := Run(script(t, `
			0-1 req=a | POOLLIMIT p 3 | @1.1 1
			2-3 lib=b | RESERVE p ann 2 PX 9000 | ?
			4-5 | POOL p | `+read), Options{})
		if got := report.Results[Pools].Status; got != want {
			t.Errorf("with the read %s, the check is %s, want %s", read, got, want)
		}
	}
}
