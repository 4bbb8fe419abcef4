package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{
		Use:   "move (--group G,... | --all) [--from NAME] [--to NAME]",
		Short: "Move one replica of each of some groups to another node",
		Long:  "Move one replica of each of some groups to another node, all at once.",
		Example: `  verdict move --group 7 --from n2 --to n6
  verdict move --all --from n2`,
		Args: cobra.NoArgs,
	}
	o := newOrderer(cmd)
	f := cmd.Flags()
	groups := f.StringSlice("group", nil, "the `groups`: numbers, or 'placement'")
	f.BoolVar(&o.All, "all", false, "every data group that is on --from and not on --to")
	f.StringVar(&o.From, "from", "", "the `node` to move from (default: the one with the most replicas)")
	f.StringVar(&o.To, "to", "", "the `node` to move to (default: the one with the fewest)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		o.Groups, err = parseGroups(*groups)
		if err != nil {
			return err
		}
		return o.run(cmd)
	}
	root.AddCommand(cmd)
}
