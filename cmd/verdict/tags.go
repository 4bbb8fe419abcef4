package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func init() {
	cmd := &cobra.Command{
		Use:   "tags SHOW [SECTION...]",
		Short: "Choose tags that spread a show's sections evenly over the groups",
		Long: `Print a tag for each section of a show, so that no group gets a second section before
every group has one. It changes nothing. The same arguments give the same tags,
and sections that are added at the end leave the others' tags as they are.`,
		Example: `  verdict tags gig42 --sections 64
  verdict tags gig43 floor balcony --avoid '{gig41},{cup-final}'`,
		Args: cobra.MinimumNArgs(1),
	}
	r, f := newRemote(cmd), cmd.Flags()
	count := f.Int("sections", 0, "number the sections from 1 to this, in place of naming them")
	avoid := f.StringSlice("avoid", nil, "the `tags` of other shows that are on sale at the same time; their groups are used last")
	groups := f.Int("groups", 0, "the cluster's number of groups (default: ask it)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		const mostSections = 100_000
		show, sections := args[0], args[1:]
		switch {
		case *count < 0 || *count > mostSections || *groups < 0 || *groups > cluster.Slots:
			return fmt.Errorf("--sections can be at most %d, and --groups at most %d; neither can be negative", mostSections, cluster.Slots)
		case (*count == 0) == (len(sections) == 0):
			return errors.New("either name the sections, or give --sections")
		case slices.ContainsFunc(args, unfitForTag):
			return errors.New("a name cannot be empty, or have a brace or a control character")
		case len(slices.Compact(slices.Sorted(slices.Values(sections)))) < len(sections):
			return errors.New("a section is named twice")
		}
		for i := range *count {
			sections = append(sections, strconv.Itoa(i+1))
		}
		if *groups == 0 {
			c, err := r.dial(cmd.Context())
			if err != nil {
				return fmt.Errorf("%w; without a cluster, give --groups", err)
			}
			*groups = c.Groups()
			c.Close()
		}
		chosen := chooseTags(show, sections, *avoid, *groups)
		if r.json {
			return printJSON(cmd.OutOrStdout(), chosen)
		}
		table := newTable(cmd.OutOrStdout(), "SECTION\tTAG\tGROUP")
		for _, t := range chosen {
			fmt.Fprintf(table, "%s\t%s\t%d\n", t.Section, t.Tag, t.Group)
		}
		return table.Flush()
	}
	root.AddCommand(cmd)
}

func unfitForTag(name string) bool {
	return name == "" || strings.ContainsAny(name, "{}") || strings.ContainsFunc(name, unicode.IsControl)
}

type sectionTag struct {
	Section string          `json:"section"`
	Tag     string          `json:"tag"`
	Group   cluster.GroupID `json:"group"`
}

// chooseTags gives each section the lowest suffix that puts it in a group with the fewest tags so far.
// Users may run it again to find their keys, so its answers must never change.
func chooseTags(show string, sections, avoid []string, groups int) (chosen []sectionTag) {
	groupOf := func(tag string) cluster.GroupID { return cluster.GroupOf(cluster.Slot([]byte(tag)), groups) }
	booked := make([]int, groups)
	for _, tag := range avoid {
		booked[groupOf(tag)]++
	}
	for _, section := range sections {
		fewest := slices.Min(booked)
		for suffix := 0; ; suffix++ {
			tag := fmt.Sprintf("{%s:%s.%d}", show, section, suffix)
			if g := groupOf(tag); booked[g] == fewest {
				booked[g]++
				chosen = append(chosen, sectionTag{section, tag, g})
				break
			}
		}
	}
	return chosen
}
