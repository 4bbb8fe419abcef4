// Package textfile reads the files that people edit.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Reader is [Read], or gives what that returned earlier.
type Reader func(path string) ([]byte, error)

// Read returns the file as UTF-8, without the byte order mark that some editors add.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	return text, err
}
