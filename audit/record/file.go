package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
)

// Save writes the record as gzipped lines of JSON: one for the run, and then one for each call.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	lines := json.NewEncoder(zipped)
	err = lines.Encode(r)
	for i := 0; err == nil && i < len(r.Calls); i++ {
		err = lines.Encode(r.Calls[i])
	}
	return errors.Join(err, zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	lines := json.NewDecoder(zipped)
	err = lines.Decode(r)
	for err == nil && lines.More() {
		call := new(Call)
		err = lines.Decode(call)
		r.Calls = append(r.Calls, call)
	}
	return r, err
}
