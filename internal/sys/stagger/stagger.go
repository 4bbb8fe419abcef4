// Package stagger tries several ways to one result, without waiting long for any of them.
package stagger

import (
	"context"
	"fmt"
	"time"
)

// First returns the first result that try gives without an error, or else all the errors, in one line.
// It starts the ways in order: the next as soon as one fails, or headStart after the last.
// The context of every try ends when First returns, and later results go to discard. ways must not be empty.
func First[T any](ctx context.Context, ways []string, headStart time.Duration, try func(context.Context, string) (T, error), discard func(T)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(ways) == 1 {
		return try(ctx, ways[0])
	}
	results, errs, ended := make([]T, len(ways)), make([]error, len(ways)), make(chan int, len(ways))
	discardRest := func(running int) {
		for range running {
			if i := <-ended; errs[i] == nil {
				discard(results[i])
			}
		}
	}
	for started, failed := 0, 0; ; {
		var tooLong <-chan time.Time
		if started == 0 || started < len(ways) && ctx.Err() == nil {
			go func(i int) {
				results[i], errs[i] = try(ctx, ways[i])
				ended <- i
			}(started)
			started, tooLong = started+1, time.After(headStart)
		} else if failed == started {
			return results[0], join(errs[:started])
		}
		select {
		case <-tooLong:
		case i := <-ended:
			if errs[i] == nil {
				go discardRest(started - failed - 1)
				return results[i], nil
			}
			failed++
		}
	}
}

func join(errs []error) error {
	all := errs[0]
	for _, err := range errs[1:] {
		all = fmt.Errorf("%w; %w", all, err)
	}
	return all
}
