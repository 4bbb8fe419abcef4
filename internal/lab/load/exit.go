package load

import (
	"errors"
	"os/exec"
)

// ExitUnanswered is the exit status of a 'verdict bench' that got no wrong answer, but lacks answers.
const ExitUnanswered = 4

// UnlessUnanswered returns how such a process ended, for a caller that judges the counts in its result by itself.
func UnlessUnanswered(err error) error {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == ExitUnanswered {
		return nil
	}
	return err
}
