package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server/bulk"
	"github.com/tallyhoe/verdict/internal/server/traffic"
)

func init() {
	cmd := &cobra.Command{
		Use:   "delete --match PATTERN",
		Short: "Delete the keys that match a pattern, such as a show's",
		Long: `List the tags of the keys that match a pattern of SCAN. Without --yes it changes nothing,
and exits with 1 if any key matches. With --yes it then deletes just those, a few at a time.`,
		Example: `  verdict delete --match '{gig42:*'
  verdict delete --match '{gig42:*' --yes`,
		Args: cobra.NoArgs,
	}
	r := newRemote(cmd)
	pattern := cmd.Flags().String("match", "", "the `pattern`, with *, ? and [] as in SCAN")
	yes := cmd.Flags().Bool("yes", false, "delete them")
	newPace := addRateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, out, notes := cmd.Context(), cmd.OutOrStdout(), newNotes()
		if *pattern == "" {
			return errors.New("give a pattern, as in --match '{gig42:*'; 'verdict del' deletes one key")
		}
		pace, err := newPace()
		if err != nil {
			return err
		}
		c, err := r.dial(ctx)
		if err != nil {
			return err
		}
		defer c.Close()
		progress := func(verb string) func(int) {
			return func(n int) { notes.Do(func() { fmt.Fprintln(cmd.ErrOrStderr(), n, "keys", verb) }) }
		}
		found, err := bulk.Find(ctx, c, *pattern, progress("found"))
		if err != nil {
			return fmt.Errorf("nothing was deleted: %w", err)
		}
		printMatches(out, found, r.json)
		if len(found.Keys) == 0 {
			return nil
		} else if !*yes {
			return errors.New("nothing was deleted; add --yes to delete these keys")
		}
		deleted, err := bulk.Delete(ctx, c, found.Keys, pace, progress("deleted"))
		if err != nil {
			err = fmt.Errorf("some keys may be left, so run it again: %w", err)
		}
		return errors.Join(err, printAs(out, r.json, map[string]int{"deleted": deleted}, fmt.Sprint(deleted, " keys deleted")))
	}
	root.AddCommand(cmd)
}

// printMatches lists every tag, since the one that is matched by mistake may have few keys.
func printMatches(w io.Writer, found bulk.Survey, asJSON bool) {
	type row struct {
		Tag     string `json:"tag"`
		Keys    int    `json:"keys"`
		Example string `json:"example"`
	}
	rows := []row{}
	for _, tag := range slices.Sorted(maps.Keys(found.Tags)) {
		rows = append(rows, row{traffic.Printable([]byte(tag)), found.Tags[tag].Keys, traffic.Printable([]byte(found.Tags[tag].Example))})
	}
	if asJSON {
		printJSON(w, map[string]any{"keys": len(found.Keys), "tags": rows})
		return
	}
	if len(rows) > 0 {
		table := newTable(w, "KEYS\tTAG\tSUCH AS")
		for _, r := range rows {
			fmt.Fprintf(table, "%d\t%s\t%s\n", r.Keys, cmp.Or(r.Tag, "(none, or another)"), r.Example)
		}
		table.Flush()
	}
	fmt.Fprintln(w, len(found.Keys), "keys match")
}
