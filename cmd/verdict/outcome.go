package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/value"
)

const (
	exitNotApplied exitCode = 3
	exitUnknown    exitCode = 4

	exitHelp = "The exit status is 0 for committed (even if a condition failed), 3 for not-applied\nand 4 for unknown, which includes a given ID that is expired, reused or dated ahead."
)

// A writer holds the flags of the commands that write a key.
type writer struct {
	*remote
	id   string
	once bool
}

func newWriter(cmd *cobra.Command) *writer {
	w := &writer{remote: newRemote(cmd)}
	cmd.Flags().StringVar(&w.id, "id", "", "request `ID` of an earlier try; the write takes effect at most once")
	// --once shows a not-applied instead of retrying it (no gain in time was measured). It is off because such a
	// retry is safe, and is what most callers want. Give it in a script that decides for itself. See
	// journal/18-client-after-a-lost-leader.md.
	cmd.Flags().BoolVar(&w.once, "once", false, "stop at the first verdict instead of retrying after not-applied")
	return w
}

func (w *writer) run(cmd *cobra.Command, key string, write *client.Command) error {
	var opts []client.WriteOption
	if w.once {
		opts = append(opts, client.Once())
	}
	if cmd.Flags().Changed("id") {
		id, err := client.ParseID(w.id)
		if err != nil {
			return fmt.Errorf("--id: %w", err)
		}
		opts = append(opts, client.WithID(id))
	}
	return w.decide(cmd, key, func(c *client.Client) client.Outcome { return c.Do(cmd.Context(), write, opts...) })
}

// decide prints the outcome that ask obtains, and turns it into an exit status.
func (r *remote) decide(cmd *cobra.Command, key string, ask func(*client.Client) client.Outcome) error {
	c, err := r.dial(cmd.Context())
	if err != nil {
		return err
	}
	defer c.Close()

	o := ask(c)
	if r.json {
		err = printJSON(cmd.OutOrStdout(), reportOutcome(o))
	} else {
		r.printOutcome(cmd.OutOrStdout(), key, o)
	}
	switch o.Status {
	case client.Committed:
		return err
	case client.NotApplied:
		return exitNotApplied
	}
	return exitUnknown
}

func (r *remote) printOutcome(w io.Writer, key string, o client.Outcome) {
	fmt.Fprintln(w, o)
	if o.Status == client.Committed && o.Err == nil {
		fmt.Fprintln(w, "result:", textOfResult(resultOf(o.Reply())))
		fmt.Fprintln(w, "won:", o.Won())
	}
	fmt.Fprintln(w, "id:", o.ID)
	if o.Status == client.Open || o.Status == client.Unknown && o.Err != client.ErrExpired && o.Err != client.ErrIDReused {
		r.adviseCancel(w, key, o.ID)
	}
}

type outcomeReport struct {
	Outcome  string           `json:"outcome"`
	ID       client.ID        `json:"id"`
	Position *client.Position `json:"position,omitempty"`
	Result   *any             `json:"result,omitempty"` // its reply, or "executed" if that is lost
	Won      *bool            `json:"won,omitempty"`
	Reason   string           `json:"reason,omitempty"`
	Term     uint64           `json:"term,omitempty"`
	Error    string           `json:"error,omitempty"`
}

func reportOutcome(o client.Outcome) outcomeReport {
	report := outcomeReport{Outcome: o.Status.String(), ID: o.ID, Reason: o.Reason.String(), Term: o.Term}
	if o.Status == client.Committed {
		report.Position, report.Result, report.Won = &o.Position, new(resultOf(o.Reply())), new(o.Won())
	}
	if o.Err != nil {
		report.Error = o.Err.Error()
	}
	return report
}

func resultOf(reply client.Value) any {
	switch reply.Kind {
	case value.OK:
		return "OK"
	case value.Integer:
		return reply.N
	case value.Bytes, value.Status, value.Double:
		return string(reply.Body)
	case value.Array, value.Map, value.Set:
		elements := []any{}
		for e := range reply.Elements() {
			if e.Failed() {
				elements = append(elements, map[string]string{"error": e.Message()})
			} else {
				elements = append(elements, resultOf(e))
			}
		}
		return elements
	case value.Missing:
		return "executed"
	}
	return nil
}

// textOfResult quotes the elements of an array, which may have spaces.
func textOfResult(result any) string {
	switch result.(type) {
	case nil:
		return "(nil)"
	case []any:
		text, _ := json.Marshal(result) // it has only what resultOf makes
		return string(text)
	}
	return fmt.Sprint(result)
}
