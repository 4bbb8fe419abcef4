package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// adviseCancel prints the command that decides a write. Another group or another cluster
// knows nothing of the ID, and would say not-applied. So the command depends neither on the
// shell, nor on its environment, nor on its folder.
func (r *remote) adviseCancel(w io.Writer, key string, id client.ID) {
	words := []string{"verdict", "cancel", "--addr", strings.Join(r.addrs, ",")}
	if r.tlsCA != "" {
		words = append(words, "--tls-ca", absolutePath(r.tlsCA))
	}
	if r.secretFile != "" {
		words = append(words, "--user", r.user, "--secret-file", absolutePath(r.secretFile))
	}
	if strings.ContainsFunc(key, func(c rune) bool { return c < ' ' || c > '~' }) {
		key = plainKeyInSlotOf(key)
		fmt.Fprintf(w, "a terminal may alter the key, so %s stands for it below; it has the same slot\n", key)
	}
	words = append(words, "--", key, id.String())
	for i := range words {
		words[i] = quoteForShell(words[i])
	}
	fmt.Fprintln(w, "to decide it:", strings.Join(words, " "))
}

func absolutePath(path string) string {
	if abs, err := filepath.Abs(path); err == nil {
		return abs
	}
	return path
}

// plainKeyInSlotOf returns a key of letters and digits. To CANCEL, a key only names a slot.
func plainKeyInSlotOf(key string) string {
	slot := cluster.Slot([]byte(key))
	for n := 0; ; n++ {
		if plain := "key" + strconv.Itoa(n); cluster.Slot([]byte(plain)) == slot {
			return plain
		}
	}
}

// Between single quotes, fish gives a meaning to \ and csh to !. So those go outside, as ' must.
var shellEscaper = strings.NewReplacer(`'`, `'\''`, `\`, `'\\'`, `!`, `'\!'`)

func quoteForShell(word string) string {
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./:"
	if word != "" && strings.Trim(word, plain) == "" {
		return word
	}
	return "'" + shellEscaper.Replace(word) + "'"
}
