package main

import (
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/server/redisimport"
)

// importCounts is the last line of the import command.
type importCounts struct {
	Copied  int `json:"copied"`
	Present int `json:"present"` // were there already, and were kept
	Refused int `json:"refused"`
}

func init() {
	cmd := &cobra.Command{
		Use:   "import URL",
		Short: "Copy the strings of a Redis server or cluster",
		Long: `Copy every string of a Redis database, with its time to live. Stop its writers first: a key
that changes meanwhile is copied as it was at some moment. Redis is only read.

Each key that Verdict cannot hold is listed with the reason, and makes the exit status 1.
A key that Verdict has already is kept, so the command can be run again after a failure.`,
		Example: "  verdict import redis://10.0.0.9:6379/0\n  verdict import rediss://user:password@redis.example.com:6380 --replace",
		Args:    cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	replace := cmd.Flags().Bool("replace", false, "overwrite keys that Verdict has already")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := r.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		var counts importCounts
		out, notes := cmd.OutOrStdout(), newNotes()
		err = redisimport.Scan(cmd.Context(), args[0], func(keys []redisimport.Key, refused []redisimport.Refusal) error {
			for _, refusal := range refused {
				counts.Refused++
				if r.json {
					printJSON(out, refusal)
				} else {
					fmt.Fprintf(out, "not copied: %q: %s\n", refusal.Key, refusal.Reason)
				}
			}
			notes.Do(func() { fmt.Fprintf(cmd.ErrOrStderr(), "%d keys copied\n", counts.Copied) })
			return counts.store(c, keys, *replace)
		})
		if r.json {
			printJSON(out, counts)
		} else {
			fmt.Fprintf(out, "%d keys copied, %d there already, %d not copied\n", counts.Copied, counts.Present, counts.Refused)
		}
		if err == nil && counts.Refused > 0 {
			return exitCode(1)
		}
		return err
	}
	root.AddCommand(cmd)
}

// store writes keys all at once, and counts the outcomes.
func (n *importCounts) store(c *client.Client, keys []redisimport.Key, replace bool) error {
	outcomes := make([]client.Outcome, len(keys))
	var open sync.WaitGroup
	var write client.Command
	for i, key := range keys {
		args := [][]byte{[]byte(key.Value)}
		if !replace {
			args = append(args, []byte("NX"))
		}
		if key.TTL > 0 {
			args = append(args, []byte("PX"), strconv.AppendInt(nil, key.TTL.Milliseconds(), 10))
		}
		open.Add(1)
		c.Start(write.Raw("SET", []byte(key.Name), args...), func(o client.Outcome) {
			outcomes[i] = o
			open.Done()
		})
	}
	open.Wait()
	for i, o := range outcomes {
		switch {
		case o.Won():
			n.Copied++
		case o.Status == client.Committed && o.Err == nil:
			n.Present++
		default:
			return fmt.Errorf("the import is unfinished, so run it again: the write of %q was %v", keys[i].Name, o)
		}
	}
	return nil
}

// newNotes paces the progress lines of a long command. A short one prints none.
func newNotes() *rate.Sometimes {
	notes := &rate.Sometimes{Interval: 5 * time.Second}
	notes.Do(func() {})
	return notes
}
