package api

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
)

func TestATxnMayHaveTheMostConditionsAndTheLongestEffects(t *testing.T) {
	words := "REQ " + testID(1) + " TXN" + strings.Repeat(" IF {a}k GE 0", command.MaxKeys) + " THEN" + strings.Repeat(" RESERVE {a}p t 1 PX 1000 LIMIT 5", command.MaxKeys)
	start(t).dial().expectWords("[committed …", strings.Fields(words)...)
}

func TestAScriptWithoutKeysGoesInAnyTransaction(t *testing.T) {
	c := start(t).dial()
	c.expectExec("[OK 1]", "EXEC", "SET {a}x 1", "EVAL return(1) 0")
	c.expectExec("[1 OK]", "EXEC", "EVAL return(1) 0", "SET {a}x 1")
	c.expectExec("[1]", "EXEC", "EVAL return(1) 0")
	c.expectExec("[committed …", "REQ "+testID(1)+" EXEC", "EVAL return(1) 0")
}
