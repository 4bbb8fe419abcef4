//go:build !linux

package main

import (
	"errors"

	"github.com/tallyhoe/verdict/audit/judge"
)

func runPlans(options) (judge.Report, error) {
	return judge.Report{}, errors.New("the plans need Linux; use -addr with a cluster of your own")
}
