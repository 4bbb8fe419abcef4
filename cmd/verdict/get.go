package main

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Read a key",
		Long:  "Read a key, linearizably. An absent key prints (nil).",
		Args:  cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := r.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		item, err := c.GetV(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		value := string(item.Value)
		if r.json {
			if !utf8.ValidString(args[0]) || !utf8.ValidString(value) {
				return errors.New("the key or its value is not UTF-8, which JSON cannot hold; leave out --json")
			}
			report := struct {
				Key     string  `json:"key"`
				Value   *string `json:"value"`
				Version uint64  `json:"version,omitempty"`
				TTL     int64   `json:"ttl_ms,omitempty"`
			}{Key: args[0], TTL: item.TTL.Milliseconds()}
			if item.Found {
				report.Value, report.Version = &value, item.Version
			}
			return printJSON(cmd.OutOrStdout(), report)
		}
		if !item.Found {
			value = "(nil)"
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), value)
		return err
	}
	root.AddCommand(cmd)
}
