package check

import "testing"

func TestAnAbsentKeysVersionHoldsOnlyUntilTheKeyIsWritten(t *testing.T) {
	const (
		read      = "0-1 | GETV k | nil -7 -2\n"
		slowRead  = "0-6 | GETV k | nil -7 -2\n"
		made      = "2-3 req=a | SET k v | @1.1 1\n"
		gone      = "4-5 req=b | DEL k | @1.2 1\n"
		wins      = "7-8 req=c | TXN IF k VERSION -7 THEN SET k w | @1.3 1"
		loses     = "7-8 req=c | TXN IF k VERSION -7 THEN SET k w | @1.3 0"
		zeroWins  = "7-8 req=c | TXN IF k VERSION 0 THEN SET k w | @1.3 1"
		zeroLoses = "7-8 req=c | TXN IF k VERSION 0 THEN SET k w | @1.3 0"
	)
	for _, right := range []string{read + wins, read + loses, read + made + gone + loses, slowRead + made + gone + wins, read + made + gone + zeroWins} {
		passes(t, script(t, right))
	}
	caught(t, script(t, read+made+gone+wins), Versions)
	for _, wrong := range []string{read + made + wins, read + zeroLoses} {
		caught(t, script(t, wrong), Linearizable)
	}
}
