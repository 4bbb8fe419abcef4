package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/server/archiver"
	"github.com/tallyhoe/verdict/internal/server/backup"
	"github.com/tallyhoe/verdict/internal/server/bulk"
)

// writeOutTags is restore with --tag. It asks no node anything.
func writeOutTags(cmd *cobra.Command, path string, choice *restoreChoice, tags []string) error {
	if err := refuseFoundingFlags(cmd); err != nil {
		return err
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	x := bulk.Extract{Out: out}
	for _, tag := range tags {
		x.Tags = append(x.Tags, strings.TrimSuffix(strings.TrimPrefix(tag, "{"), "}"))
	}
	h, err := extractFrom(cmd, path, choice, &x)
	if err == nil {
		err = choice.checkInstant(h)
	}
	if err != nil {
		return fmt.Errorf("%s cannot be read, so use none of the output: %w", path, err)
	}
	if x.Keys == 0 {
		return errors.New("no key had such a tag then; give a tag or a pattern of tags, such as 'gig42:*', and perhaps an earlier --until")
	}
	if err := cmp.Or(x.Finish(), out.Flush()); err != nil {
		return err
	}
	notes := cmd.ErrOrStderr()
	fmt.Fprintf(notes, "%d keys, with %s\n", x.Keys, contentsOf(h))
	if x.Held > 0 {
		fmt.Fprintf(notes, "%d units of pools were held, and not yet sold; they are written as free\n", x.Held)
	}
	printLosses(notes, h)
	return nil
}

func refuseFoundingFlags(cmd *cobra.Command) (err error) {
	settings := chosenSettings(cmd.Flags())
	cmd.Flags().Visit(func(f *pflag.Flag) {
		_, isSetting := settings[f.Name]
		if isSetting || f.Name == "nodes" || f.Name == "groups" || f.Name == "replicas" {
			err = fmt.Errorf("--tag founds no cluster, so it does not go with --%s", f.Name)
		}
	})
	return err
}

func extractFrom(cmd *cobra.Command, path string, choice *restoreChoice, x *bulk.Extract) (backup.Header, error) {
	if archiver.IsArchive(path) {
		point, err := choice.choose(cmd.Context(), path, cmd.ErrOrStderr())
		if err != nil {
			return backup.Header{}, err
		}
		replayed, err := point.Replay(cmd.Context())
		if err != nil {
			return backup.Header{}, err
		}
		warnOfReplay(cmd.ErrOrStderr(), replayed)
		return replayed.Header, replayed.EachGroup(x.Add)
	}
	if !choice.until.IsZero() {
		return backup.Header{}, errors.New("--until needs an archive, and this is not a folder or a bucket")
	}
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return backup.Header{}, err
		}
		defer file.Close()
		in = file
	}
	return backup.EachGroup(in, func(state *kv.State) error { return cmp.Or(cmd.Context().Err(), x.Add(state)) })
}
