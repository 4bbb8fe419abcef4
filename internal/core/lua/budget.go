package lua

import "time"

// The limits of one write. The scripts of a transaction share them.
const (
	MaxSteps   = 500_000   // a step is about one operator, or 64 bytes of text
	maxExempt  = 1_500_000 // further steps, of compiling and of commands; see journal/481-steps-for-the-batches-of-job-queues.md
	maxMemory  = 16 << 20  // bytes allocated, whether or not they are still in use
	maxWritten = 4 << 20   // bytes of effects
)

// The limits of one script.
const (
	maxDepth   = 200  // of calls, of JSON and of a pattern
	maxNesting = 200  // of syntax
	maxLocals  = 200  // in scope, in one function
	maxResults = 8000 // of unpack and string.byte
	maxError   = 1024 // bytes; the rest is cut off
)

// Costs, in steps. Each is set so that a step takes some 10 to 20 ns.
const (
	runSteps     = 50
	sourceSteps  = 8 // a byte that is compiled
	callSteps    = 4
	commandSteps = 25
	hashSteps    = 2
	numberSteps  = 12   // to or from text
	extremeSteps = 3000 // the same, where that may need long arithmetic
	catchSteps   = 200
	bytesPerStep = 64
)

// Sizes, in bytes.
const (
	valueSize  = 16
	stringSize = 16
	tableSize  = 96
	entrySize  = 128 // of a table's hash part, with its growth
)

const (
	longSteps  = 50_000 // take up to a few milliseconds
	checkSteps = 10_000 // between two looks at whether the work is long
)

// A Pacer limits the time that long scripts take. No reply that is used depends on it.
type Pacer interface {
	// MayGoOn is asked again and again once the work is long. If it says no, the script is stopped. Another replica would go on, so that reply must not be used.
	MayGoOn() bool

	ScriptClock() time.Duration
	// NoteLongScript is told of each script that ends with the work long: when it began, by ScriptClock, and its steps.
	NoteLongScript(began time.Duration, steps int)
}

// A Budget counts what the scripts of one write have used. The zero value is a whole budget.
type Budget struct {
	Pacer Pacer // or nil

	steps, memory, written int
	exempt                 int // of the steps, which do not count towards MaxSteps
	checkAt                int // steps
	draws                  int // of random numbers

	exceeded string              // says which limit, once one is
	metLimit bool                // a script has, of those that pcall can catch
	programs map[string]*program // that have been paid for, by source
	spared   int                 // steps that were charged for compiling what the cache had
}

// Reset makes b whole.
func (b *Budget) Reset() {
	if b.steps == 0 {
		return
	}
	programs := b.programs
	if len(programs) > 8 {
		programs = nil
	}
	clear(programs)
	*b = Budget{Pacer: b.Pacer, programs: programs}
}

// Steps returns how many have been charged, which is the same on every replica.
func (b *Budget) Steps() int { return min(b.steps, b.limit()) }

func (b *Budget) limit() int { return MaxSteps + b.exempt }

// Stopped reports whether a script has passed a limit that no pcall catches.
func (b *Budget) Stopped() bool { return b.exceeded != "" }

// Draws returns how many random numbers the scripts have drawn.
func (b *Budget) Draws() int { return b.draws }

// Work returns how many steps this process has really taken.
func (b *Budget) Work() int { return max(b.Steps()-b.spared, 0) }

// Long reports whether the work is enough to delay other work.
func (b *Budget) Long() bool { return b.Work() > longSteps }

// stop ends the script. No pcall catches that.
func (b *Budget) stop(why string) {
	if b.exceeded == "" {
		b.exceeded = why
	}
	b.steps = b.limit() + 1
	panic(b)
}

func (b *Budget) step(n int) {
	b.steps += n
	if b.steps > b.checkAt {
		b.check()
	}
}

// stepAside is step for compiling and for commands.
func (t *thread) stepAside(n int) {
	if t.withBatches && t.exceeded == "" {
		t.exempt = min(t.exempt+n, maxExempt)
	}
	t.step(n)
}

func (b *Budget) check() {
	switch over := b.steps > b.limit(); {
	case over && b.exempt == maxExempt:
		b.stop("it took over 2,000,000 steps with its commands")
	case over:
		b.stop("it took over 500,000 steps")
	}
	b.checkAt = min(b.steps+checkSteps, b.limit())
	if b.Long() && b.Pacer != nil && !b.Pacer.MayGoOn() {
		b.stop("it has to wait")
	}
}

// tellPacer is called after a script that began at that time, and with so much work done.
func (b *Budget) tellPacer(began time.Duration, before int) {
	if b.Long() {
		b.Pacer.NoteLongScript(began, b.Work()-before)
	}
}

// scan charges for comparing, hashing or copying so many bytes.
func (b *Budget) scan(bytes int) { b.step(bytes / bytesPerStep) }

// allocate is called before so many bytes are.
func (b *Budget) allocate(bytes int) {
	b.memory += bytes
	if b.memory > maxMemory {
		b.stop("it allocated over 16 MiB")
	}
	b.step(1 + bytes/bytesPerStep)
}

func (t *thread) charge(c Cost) {
	t.written += c.Written
	if t.written > maxWritten {
		t.stop("it wrote over 4 MiB")
	}
	t.stepAside(c.Steps)
	t.scan(c.Written)
}

// load returns the program of a source. Its first use in a write is charged as if no cache had it.
func (t *thread) load(source []byte) *program {
	b := t.Budget
	b.scan(len(source))
	if p := b.programs[string(source)]; p != nil {
		return p
	}
	cost := sourceSteps * len(source)
	b.spared += cost // until the work is done
	t.stepAside(cost)
	p, cached := programs.get(source)
	if !cached {
		b.spared -= cost
	}
	if b.programs == nil {
		b.programs = map[string]*program{}
	}
	b.programs[p.source] = p
	return p
}

// A buffer builds a string within a budget.
type buffer struct {
	budget *Budget
	bytes  []byte
}

func (b *buffer) add(s string) {
	b.budget.allocate(2 * len(s)) // for its growth, and the string
	b.bytes = append(b.bytes, s...)
}

func (b *buffer) String() string { return string(b.bytes) }

// MetLimit reports whether scripts are stopped at a limit, or one has had an error for a limit since the last call.
func (b *Budget) MetLimit() (met bool) {
	met, b.metLimit = b.exceeded != "" || b.metLimit, false
	return met
}
