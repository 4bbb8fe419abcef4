package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server/bulk"
)

func init() {
	cmd := &cobra.Command{
		Use:   "load FILE",
		Short: "Write the keys of a CSV file, or of JSON lines",
		Long: `Write the keys of a CSV file, or of JSON lines. With - for FILE it reads standard input.
The whole file is checked first, and keys that the cluster has already are kept.
Run again after a failure, it goes on where it stopped. docs/shows.md has the formats.`,
		Args: cobra.ExactArgs(1),
	}
	r, f := newRemote(cmd), cmd.Flags()
	var l bulk.Load
	// --replace and --again load a show anew. They are off because the first can overwrite a sale, and the second can refill
	// a set of free seats that a sale has emptied. Give them while the show is not on sale. See journal/338-loading-and-removing-a-show.md.
	f.BoolVar(&l.Replace, "replace", false, "overwrite keys that the cluster has, even sold seats")
	f.BoolVar(&l.Again, "again", false, "start anew, though a load of the same keys and values has been finished")
	check := f.Bool("check", false, "only check FILE; this needs no cluster")
	pace := addRateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		ctx, out, notes := cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		l.Pace, err = pace()
		if err != nil {
			return err
		}
		file, err := openToReread(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		l.File, err = bulk.Check(ctx, file)
		if err != nil {
			return fmt.Errorf("nothing was loaded from %s: %w", args[0], err)
		}
		for _, note := range l.File.Notes {
			fmt.Fprintf(notes, "%s: %s\n", args[0], note)
		}
		if *check {
			return printAs(out, r.json, map[string]any{"keys": l.File.Keys, "bookmark": l.File.Bookmark}, fmt.Sprintf("%s has %d keys", args[0], l.File.Keys))
		}
		l.To, err = r.dial(ctx)
		if err != nil {
			return err
		}
		defer l.To.Close()
		return runLoad(cmd, &l, r.json)
	}
	root.AddCommand(cmd)
}

func runLoad(cmd *cobra.Command, l *bulk.Load, asJSON bool) error {
	const named = 10 // of the keys that are kept
	notes, now := cmd.ErrOrStderr(), newNotes()
	l.Progress = func(n bulk.Counts) {
		now.Do(func() { fmt.Fprintf(notes, "%d of %d keys\n", n.Earlier+n.Written+n.Kept, l.File.Keys) })
	}
	l.Kept = func(key string) {
		if l.Replace || l.Counts.Kept <= named {
			fmt.Fprintf(notes, "kept: %q\n", key)
		}
	}
	err := l.Run(cmd.Context())
	n := l.Counts
	if err != nil && n == (bulk.Counts{}) {
		return err
	}
	if n.Carts > 0 {
		fmt.Fprintf(notes, "%d parts of carts are taken back; run 'verdict repair-carts' before the sale opens\n", n.Carts)
	}
	text := fmt.Sprintf("%d keys written, %d there already and kept", n.Written, n.Kept)
	if n.Earlier > 0 {
		text += fmt.Sprintf(", %d done by an earlier run that was unfinished", n.Earlier)
	}
	if n.Gone > 0 {
		text += fmt.Sprintf(", of which %d are gone and were not written again", n.Gone)
	}
	return errors.Join(err, printAs(cmd.OutOrStdout(), asJSON, n, text))
}

// printAs prints v as JSON, or else a line of text.
func printAs(w io.Writer, asJSON bool, v any, text string) error {
	if asJSON {
		return printJSON(w, v)
	}
	_, err := fmt.Fprintln(w, text)
	return err
}

func addRateFlag(cmd *cobra.Command) func() (bulk.Pace, error) {
	keys := cmd.Flags().Int("rate", 10_000, "the most `keys` a second, where a member or a KiB counts as a key; 0 for no limit")
	return func() (bulk.Pace, error) {
		if *keys < 0 {
			return bulk.Pace{}, errors.New("--rate cannot be negative")
		}
		return bulk.NewPace(*keys), nil
	}
}

// openToReread copies what comes through a pipe to a file without a name.
func openToReread(path string) (_ *os.File, err error) {
	in := os.Stdin
	if path != "-" {
		in, err = os.Open(path)
		if err != nil {
			return nil, err
		}
	}
	if at, err := in.Seek(0, io.SeekCurrent); err == nil && at == 0 {
		return in, nil
	}
	defer in.Close()
	spool, err := os.CreateTemp("", "verdict-load-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(spool.Name())
	if err == nil {
		_, err = io.Copy(spool, in)
	}
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return spool, nil
}
