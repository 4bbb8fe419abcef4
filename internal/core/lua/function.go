package lua

// A function is a Lua function: either builtin, or code with the variables that it has captured.
type function struct {
	builtin  func(arguments) []any
	name     string // of a builtin
	code     *code
	upvalues []*cell
}

// A cell holds a variable that a function has captured.
type cell struct{ value any }

// code is a compiled function.
type code struct {
	parameters []*variable
	slots      int
	body       block
}

// A frame is the state of one call of a function that is not builtin.
type frame struct {
	*thread
	slots    []any // a captured variable's holds its *cell
	upvalues []*cell
	varargs  []any
	returned []any
}

// A variable is a local one. Whether it is captured is known once its scope is compiled.
type variable struct {
	name     string
	slot     int
	captured bool
	operands []*operand // that read it from its slot
}

// capture moves v into a cell.
func (v *variable) capture() {
	for _, o := range v.operands {
		o.slot = -1
	}
	v.captured, v.operands = true, nil
}

// declare makes a new instance of v.
func (f *frame) declare(v *variable, value any) {
	if v.captured {
		value = f.newCell(value)
	}
	f.slots[v.slot] = value
}

func (t *thread) newCell(value any) *cell {
	t.allocate(2 * valueSize)
	return &cell{value}
}

func (f *frame) declareAll(variables []*variable, values []any) {
	f.step(len(variables))
	for i, v := range variables {
		f.declare(v, nth(values, i))
	}
}

// call calls a value. Nobody changes a list of arguments or results that it has been given.
func (t *thread) call(callee any, args []any) (results []any) {
	fn, ok := callee.(*function)
	if !ok {
		fn, ok = metamethod(callee, "__call").(*function)
		if !ok {
			t.fail("attempt to call a %s value", typeName(callee))
		}
		args = t.join([]any{callee}, args)
	}
	t.step(callSteps + len(args))
	if t.depth == maxDepth {
		t.failAtLimit("stack overflow: the limit is %d calls", maxDepth)
	}
	t.depth++
	if fn.builtin != nil {
		results = fn.builtin(arguments{t, fn.name, args})
	} else {
		results = t.enter(fn, args)
	}
	t.depth--
	return results
}

// callForOne returns a call's first result.
func (t *thread) callForOne(callee any, args ...any) any {
	top := t.top
	result := first(t.call(callee, t.results(args...)))
	t.top = top
	return result
}

func (t *thread) enter(fn *function, args []any) []any {
	c, line := fn.code, t.line
	t.step(callSteps + c.slots/2)
	for len(t.frames) < t.depth {
		t.frames = append(t.frames, &frame{thread: t})
	}
	f := t.frames[t.depth-1]
	f.slots, f.upvalues, f.varargs, f.returned = t.take(c.slots), fn.upvalues, args[min(len(args), len(c.parameters)):], nil
	f.declareAll(c.parameters, args)
	c.body.run(f)
	t.line = line
	return f.returned
}

// protect calls a value, and returns what it has raised, if it has.
func (t *thread) protect(callee any, args []any) (results []any, caught *thrown) {
	depth, steps, returned := t.depth, t.steps, false
	defer func() {
		if returned || t.exceeded != "" {
			return
		}
		cause := recover()
		e, ok := cause.(thrown)
		if !ok {
			panic(cause)
		}
		unwound := min(t.steps-steps, (t.depth-depth+1)*maxNesting) // at least the Go frames
		t.depth, caught = depth, &e
		t.step(catchSteps + 8*unwound)
	}()
	results = t.call(callee, args)
	returned = true
	return results, nil
}

func nth(values []any, i int) any {
	if i < len(values) {
		return values[i]
	}
	return nil
}

func first(values []any) any { return nth(values, 0) }

// arguments are those of a builtin function. They count from 0.
type arguments struct {
	*thread
	name   string
	values []any
}

func (a arguments) at(i int) any { return nth(a.values, i) }

func (a arguments) from(i int) []any { return a.values[min(i, len(a.values)):] }

func (a arguments) bad(i int, why string) { a.fail("bad argument #%d to '%s' (%s)", i+1, a.name, why) }

func (a arguments) expect(ok bool, i int, kind string) {
	if !ok {
		a.bad(i, kind+" expected, got "+typeName(a.at(i)))
	}
}

func (a arguments) number(i int) float64 {
	n, ok := a.toNumber(a.at(i))
	a.expect(ok, i, "number")
	return n
}

// integer returns an argument, within bounds that keep sums from overflowing.
func (a arguments) integer(i int) int {
	return int(toInteger(min(max(a.number(i), -1<<53), 1<<53)) % (1 << 54))
}

func (a arguments) integerOr(i, absent int) int {
	if a.at(i) == nil {
		return absent
	}
	return a.integer(i)
}

func (a arguments) string(i int) string {
	s, ok := a.toString(a.at(i))
	a.expect(ok, i, "string")
	return s
}

func (a arguments) table(i int) *table {
	tb, ok := a.at(i).(*table)
	a.expect(ok, i, "table")
	return tb
}
