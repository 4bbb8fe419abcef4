package main

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A store is a running cluster and its client. It lasts as long as the trial's process.
type store interface {
	stock(context.Context, load.Config) error

	// sell runs the sale, and then reads every seat back.
	sell(context.Context, load.Config) (*load.Result, error)

	// leader returns the address of the server that takes the writes of key.
	leader(ctx context.Context, key string) (string, error)
}

// stores start a cluster on a fleet, and return once it serves.
var stores = map[string]func(context.Context, setup, fleet) (store, error){
	"verdict": startVerdict, "etcd": startEtcd, "valkey": startValkey,
}

// stockTarget and sellTarget do for a peer what 'verdict bench' does for Verdict, with the same buyers and the same judge.
func stockTarget(ctx context.Context, target load.Target, cfg load.Config) error {
	sale, err := load.New(target, cfg)
	if err != nil {
		return err
	}
	return sale.Stock(ctx)
}

func sellTarget(ctx context.Context, target load.Target, cfg load.Config) (*load.Result, error) {
	sale, err := load.New(target, cfg)
	if err != nil {
		return nil, err
	}
	if err := sale.Run(ctx); err != nil {
		return nil, err
	}
	err = sale.Audit(ctx)
	return sale.Finish(), err
}

const (
	retryLimit = 10 * time.Second // for all attempts of a request, as in Verdict's client
	retryPause = time.Millisecond // after an error
)

// until calls try until it succeeds, for up to a minute.
func until(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil || !sleep.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}
