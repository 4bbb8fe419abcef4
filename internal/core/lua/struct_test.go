package lua

import (
	"strings"
	"testing"
)

// Package e2e compares the library with Valkey's.

func TestStructHidesTheSignOfANaN(t *testing.T) {
	if got, _ := run(`return {struct.pack('f', 0/0) == struct.pack('f', -(0/0)), struct.pack('d', 0/0) == struct.pack('d', -(0/0))}`); got != "[1 1]" {
		t.Error(got)
	}
}

func TestAScriptOfAnEarlierLevelLacksStruct(t *testing.T) {
	for _, name := range []string{"struct", "cmsgpack"} {
		if got := show(Run(Script{Source: []byte("return " + name + ".pack('')")}, echo{}, new(Budget))); !strings.Contains(got, "nonexistent global variable '"+name+"'") {
			t.Error(got)
		}
	}
}
