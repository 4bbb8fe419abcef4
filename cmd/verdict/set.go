package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "set KEY VALUE",
		Short: "Write a key, and print the write's outcome",
		Long:  "Write a key, and print the write's outcome.\n\n" + exitHelp,
		Example: `  verdict set {gig}:A1 ann --nx --ttl 10m    # hold a seat
  verdict set {gig}:A1 sold --ifeq ann       # confirm it`,
		Args: cobra.ExactArgs(2),
	}
	w := newWriter(cmd)
	f := cmd.Flags()
	nx := f.Bool("nx", false, "only if the key is absent")
	xx := f.Bool("xx", false, "only if the key is present")
	ifeq := f.String("ifeq", "", "only if the key has this `value`")
	ttl := f.Duration("ttl", 0, "expire after this long")
	cmd.MarkFlagsMutuallyExclusive("nx", "xx", "ifeq")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		words := [][]byte{[]byte(args[1])}
		switch {
		case *nx:
			words = append(words, []byte("NX"))
		case *xx:
			words = append(words, []byte("XX"))
		case f.Changed("ifeq"):
			words = append(words, []byte("IFEQ"), []byte(*ifeq))
		}
		if f.Changed("ttl") {
			if *ttl < time.Millisecond {
				return fmt.Errorf("--ttl is %v; give at least 1ms", *ttl)
			}
			words = append(words, []byte("PX"), strconv.AppendInt(nil, ttl.Milliseconds(), 10))
		}
		return w.run(cmd, args[0], new(client.Command).Raw("SET", []byte(args[0]), words...))
	}
	root.AddCommand(cmd)
}
