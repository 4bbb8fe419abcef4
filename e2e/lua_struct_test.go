package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestLuasStructAgreesWithValkey(t *testing.T) {
	t.Parallel()
	untimed(t)
	var scripts []bundle
	for _, source := range []string{
		`return {struct.unpack('>HbB', struct.pack('>HbB', 258, -2, -2))}`,
		`return {struct.pack('<i2', -2):byte(1, -1)}`,
		`return {struct.pack('>I3 x l', 66051, -1):byte(1, -1)}`,
		`return {struct.pack('!4 b i h d', 1, 2, 3, 0.5):byte(1, -1)}`,
		`return {struct.pack('>f d', 1.5, -2.25):byte(1, -1)}`,
		`return {struct.pack('i12', -3):byte(1, -1)}`,
		`return {struct.unpack('Bc0s c2', struct.pack('Bc0s c2', 3, 'abc', 'de', 'fgh'))}`,
		`return {struct.unpack('dLc0', struct.pack('dLc0', 1700000000123, 2, 'hi'))}`,
		`return {struct.unpack('b', 'abc', 2)}`,
		`return {tostring(struct.unpack('L', struct.pack('L', 2^63))), tostring(struct.unpack('f', struct.pack('f', 0.25))), struct.unpack('i3', '\255\255\255')}`,
		`return {struct.size('!bhxd'), struct.size('bhxd'), struct.size('!2 b T c3 I'), struct.size('')}`,
		`return {(pcall(struct.size, 's')), (pcall(struct.size, 'c0')), (pcall(struct.size, '!3')), (pcall(struct.size, 'i33')), (pcall(struct.size, 'c9999999999')), 0}`,
		`return {(pcall(struct.pack, 'q', 1)), (pcall(struct.pack, 'c3', 'a')), (pcall(struct.pack, 'b')), (pcall(struct.pack, 'b', 'x')), 0}`,
		`return {(pcall(struct.unpack, 'h', 'a')), (pcall(struct.unpack, 's', 'a')), (pcall(struct.unpack, 'c0', 'a')), (pcall(struct.unpack, 'b', 'a', 0)), (pcall(struct.unpack, 'bc0', '\255a')), (pcall(struct.unpack, 's', 'a', 9)), 0}`,
	} {
		scripts = append(scripts, bundle{commands: [][]string{{"EVAL", source, "0"}}})
	}
	newValkeyTwin(t).compare(dial(t, startCluster(t, local.Config{Nodes: 1}).Addrs()[0]), scripts)
}
