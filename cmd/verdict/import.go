package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/server/redisimport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
	"github.com/tallyhoe/verdict/internal/sys/textfile"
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

The exit status is 0 only if every key was copied. The import fails if its connection breaks, or if
Redis is a replica, has been evicting keys, or is so full that reading could make it evict some.

Each key that Verdict cannot hold is listed with the reason, and makes the exit status 1.
A key that Verdict has already is kept, so the command can be run again after a failure.`,
		Example: "  verdict import redis://10.0.0.9:6379/0\n  verdict import rediss://user@redis.example.com:6380 --redis-password-file redis.secret --replace",
		Args:    cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	replace := cmd.Flags().Bool("replace", false, "overwrite keys that Verdict has already")
	passwordFile := cmd.Flags().String("redis-password-file", "", "`file` with Redis's password; one in the URL shows in the process list for a moment")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		url := hideLogin(args[0])
		password, err := redisPassword(*passwordFile)
		if err != nil {
			return err
		}
		c, err := r.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		var counts importCounts
		out, notes := cmd.OutOrStdout(), newNotes()
		err = redisimport.Scan(cmd.Context(), url, password, func(keys []redisimport.Key, refused []redisimport.Refusal) error {
			for _, refusal := range refused {
				counts.Refused++
				if r.json {
					printJSON(out, refusal)
				} else {
					fmt.Fprintf(out, "not copied: %q: %s\n", refusal.Key, refusal.Reason)
				}
			}
			notes.Do(func() { fmt.Fprintf(cmd.ErrOrStderr(), "%d keys copied\n", counts.Copied) })
			for {
				began := time.Now()
				left, err := counts.store(c, keys, *replace)
				if err != nil || len(left) == 0 {
					return err
				}
				notes.Do(func() {
					fmt.Fprintf(cmd.ErrOrStderr(), "%d keys copied; waiting until their outcomes expire, which takes up to the retention period\n", counts.Copied)
				})
				if sleep.For(cmd.Context(), time.Second); cmd.Context().Err() != nil {
					return cmd.Context().Err()
				}
				keys = aged(left, time.Since(began))
			}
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

// hideLogin returns a copy of a URL, and blanks any user and password in it among the process's arguments, which every account can read.
func hideLogin(url string) string {
	url = strings.Clone(url)
	for _, arg := range os.Args {
		if arg != url {
			continue
		}
		shown := unsafe.Slice(unsafe.StringData(arg), len(arg)) // the kernel's own copy
		for i := strings.Index(url, "//") + 2; i < strings.LastIndex(url, "@"); i++ {
			shown[i] = 'x'
		}
	}
	return url
}

// redisPassword returns the password that is given apart from the URL.
func redisPassword(file string) (string, error) {
	if file == "" {
		return "", nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return "", fmt.Errorf("--redis-password-file: %w", err)
	}
	return strings.TrimRight(string(text), "\r\n"), nil
}

// aged shortens the keys' times to live.
func aged(keys []redisimport.Key, by time.Duration) []redisimport.Key {
	for i, key := range keys {
		if key.TTL > 0 {
			keys[i].TTL = max(key.TTL-by, time.Millisecond)
		}
	}
	return keys
}

// store writes keys all at once, and counts the outcomes. It returns the keys for whose outcomes there was no room.
func (n *importCounts) store(c *client.Client, keys []redisimport.Key, replace bool) (left []redisimport.Key, err error) {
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
		case o.Status == client.NotApplied && o.Reason == client.NoRoom:
			left = append(left, keys[i])
		default:
			return nil, fmt.Errorf("the import is unfinished, so run it again: the write of %q was %v", keys[i].Name, o)
		}
	}
	return left, nil
}

// newNotes paces the progress lines of a long command. A short one prints none.
func newNotes() *rate.Sometimes {
	notes := &rate.Sometimes{Interval: 5 * time.Second}
	notes.Do(func() {})
	return notes
}
