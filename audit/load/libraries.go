package load

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/clients/goredis"
)

// A library is a stock client at its defaults, behind its adapter. It sends one command alone, several as a pipeline, or a
// transaction, and gives a value for each or for the transaction: nil, a string, a number, a slice, or a map of one of two keys.
type library interface {
	send(commands [][]string, multi bool) ([]any, error)
	Close() error
}

const (
	errorKey = "error" // the text of an error reply
	lostKey  = "lost"  // why the library has no reply
)

var (
	//go:embed drivers/redis_py.py
	redisPyDriver string
	//go:embed drivers/ioredis.mjs
	ioredisDriver string
)

// openLibrary connects the named library to addr.
func (m Mix) openLibrary(name, addr string) (library, error) {
	_, port, _ := net.SplitHostPort(addr)
	switch name {
	case "redis-py":
		return startDriver(filepath.Join(m.Adapters, "python"), m.Python, "-Bc", redisPyDriver, port)
	case "ioredis":
		return startDriver(filepath.Join(m.Adapters, "node"), "node", "--input-type=module", "-e", ioredisDriver, port)
	}
	return goRedis{goredis.Once(redis.NewClient(&redis.Options{Addr: addr}))}, nil
}

type goRedis struct{ *redis.Client }

func (r goRedis) send(commands [][]string, multi bool) ([]any, error) {
	ctx, cmds := context.Background(), make([]redis.Cmder, len(commands))
	for i, words := range commands {
		cmds[i] = redis.NewCmd(ctx, each(words, func(word string) any { return word })...)
	}
	if len(cmds) == 1 && !multi {
		r.Process(ctx, cmds[0])
		return each(cmds, valueOf), nil
	}
	p := r.Pipeline()
	if multi {
		p = r.TxPipeline()
	}
	p.BatchProcess(ctx, cmds...)
	p.Exec(ctx)
	values := each(cmds, valueOf)
	switch last := len(cmds) - 1; {
	case !multi:
		return values, nil
	case cmds[last].Err() != nil: // no transaction of the sale ends in a command that can fail, so EXEC has
		return values[last:], nil
	}
	return []any{values}, nil
}

func valueOf(cmd redis.Cmder) any {
	value, err := cmd.(*redis.Cmd).Result()
	if err == nil || err == redis.Nil {
		return value
	}
	if _, replied := errors.AsType[redis.Error](err); replied {
		return map[string]any{errorKey: err.Error()}
	}
	return map[string]any{lostKey: err.Error()}
}

func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

// A driver is a process that answers a line of JSON with another.
type driver struct {
	cmd *exec.Cmd
	in  *json.Encoder
	out *json.Decoder
}

func startDriver(dir, program string, args ...string) (library, error) {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	d := driver{cmd, json.NewEncoder(in), json.NewDecoder(bufio.NewReader(out))}
	d.out.UseNumber()
	return d, nil
}

func (d driver) send(commands [][]string, multi bool) (values []any, err error) {
	if err = d.in.Encode([]any{commands, multi}); err == nil {
		err = d.out.Decode(&values)
	}
	if err != nil {
		return nil, fmt.Errorf("%s has ended: %w", d.cmd.Args[0], err)
	}
	return values, nil
}

func (d driver) Close() error {
	d.cmd.Process.Kill()
	return d.cmd.Wait()
}
