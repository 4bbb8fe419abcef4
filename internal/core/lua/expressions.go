package lua

import "github.com/yuin/gopher-lua/ast"

type (
	// An expression is a compiled one that gives one value.
	expression func(*frame) any
	// A list gives any number.
	list func(*frame) []any
)

func constant(v any) expression { return func(*frame) any { return v } }

func (c *compiler) expression(e ast.Expr) expression {
	defer c.descend(e)()
	c.nodes++
	switch e := e.(type) {
	case *ast.NilExpr:
		return constant(nil)
	case *ast.TrueExpr:
		return constant(true)
	case *ast.FalseExpr:
		return constant(false)
	case *ast.StringExpr:
		return constant(e.Value)
	case *ast.NumberExpr:
		return c.number(e)
	case *ast.IdentExpr:
		return c.identifier(e)
	case *ast.FunctionExpr:
		return c.function(e)
	case *ast.TableExpr:
		return c.constructor(e)
	case *ast.AttrGetExpr:
		both := c.operands(e.Object, e.Key)
		return func(f *frame) any { return f.index(both.of(f)) }
	case *ast.LogicalOpExpr:
		a, b, decisive := c.expression(e.Lhs), c.expression(e.Rhs), e.Operator == "or"
		return func(f *frame) any {
			if v := a(f); truth(v) == decisive {
				return v
			}
			return b(f)
		}
	case *ast.RelationalOpExpr:
		return comparison(e.Operator, c.operands(e.Lhs, e.Rhs))
	case *ast.StringConcatOpExpr:
		a, b := c.expression(e.Lhs), c.expression(e.Rhs)
		return func(f *frame) any { return f.concat(a(f), b(f)) }
	case *ast.ArithmeticOpExpr:
		both, op := c.operands(e.Lhs, e.Rhs), operators[e.Operator]
		c.nodes += op.steps
		return func(f *frame) any {
			a, b := both.of(f)
			return f.arithmetic(&op, a, b)
		}
	case *ast.UnaryMinusOpExpr:
		a := c.expression(e.Expr)
		return func(f *frame) any {
			v := a(f)
			return f.arithmetic(&negation, v, v)
		}
	case *ast.UnaryNotOpExpr:
		a := c.expression(e.Expr)
		return func(f *frame) any { return !truth(a(f)) }
	case *ast.UnaryLenOpExpr:
		a := c.expression(e.Expr)
		return func(f *frame) any { return f.length(a(f)) }
	}
	values := c.several(e)
	return func(f *frame) any { return first(values(f)) }
}

func (c *compiler) number(e *ast.NumberExpr) expression {
	text := e.Value
	if mayBeSlow(text) { // so it is charged for
		return func(f *frame) any { return arguments{f.thread, "tonumber", []any{text}}.number(0) }
	}
	n, ok := parseNumber(text)
	if !ok {
		refuse(e, "malformed number")
	}
	return constant(n)
}

// An operand is an expression whose value is used only after others have run. If it is a
// local variable, Lua uses the variable itself, and not a copy.
type operand struct {
	read  expression
	local *variable // or nil
}

func (c *compiler) operand(e ast.Expr) operand {
	o := operand{read: c.expression(e)}
	if name, ok := e.(*ast.IdentExpr); ok {
		o.local, _ = c.resolve(e, name.Value)
	}
	return o
}

// now returns the value to use, given the one that was read. A call may have set the variable since.
func (o operand) now(f *frame, read any) any {
	if o.local != nil && o.local.captured && !f.unrevised {
		return o.read(f)
	}
	return read
}

type operands struct {
	a operand
	b expression
}

func (c *compiler) operands(a, b ast.Expr) *operands { return &operands{c.operand(a), c.expression(b)} }

func (o *operands) of(f *frame) (a, b any) {
	a, b = o.a.read(f), o.b(f)
	return o.a.now(f, a), b
}

func comparison(operator string, both *operands) expression {
	switch operator {
	case "==":
		return func(f *frame) any { return f.equal(both.of(f)) }
	case "~=":
		return func(f *frame) any { return !f.equal(both.of(f)) }
	}
	orEqual, reversed := len(operator) == 2, operator[0] == '>'
	return func(f *frame) any {
		a, b := both.of(f)
		if reversed {
			a, b = b, a
		}
		return f.less(a, b, orEqual)
	}
}

// givesSeveral reports whether e gives all of its values, if it is the last of a list.
func givesSeveral(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.FuncCallExpr:
		return !e.AdjustRet
	case *ast.Comma3Expr:
		return !e.AdjustRet
	}
	return false
}

// several compiles a call or "...".
func (c *compiler) several(e ast.Expr) list {
	if call, ok := e.(*ast.FuncCallExpr); ok {
		return c.call(call)
	}
	if !c.varargs {
		refuse(e, "cannot use '...' outside a vararg function")
	}
	return func(f *frame) []any { return f.varargs }
}

func (c *compiler) list(exprs []ast.Expr) list {
	var rest list
	if n := len(exprs); n > 0 && givesSeveral(exprs[n-1]) {
		exprs, rest = exprs[:n-1], c.several(exprs[n-1])
	}
	singles := make([]expression, len(exprs))
	for i, e := range exprs {
		singles[i] = c.expression(e)
	}
	return func(f *frame) []any {
		values := make([]any, len(singles))
		for i, e := range singles {
			values[i] = e(f)
		}
		if rest == nil {
			return values
		}
		more := rest(f)
		f.step(len(more))
		return append(values, more...)
	}
}

func (c *compiler) call(e *ast.FuncCallExpr) list {
	defer c.descend(e)()
	c.nodes++
	args := c.list(e.Args)
	if e.Func != nil {
		callee := c.expression(e.Func)
		return func(f *frame) []any { return f.call(callee(f), args(f)) }
	}
	receiver, name := c.expression(e.Receiver), any(e.Method)
	return func(f *frame) []any {
		self := receiver(f)
		method := f.index(self, name)
		return f.call(method, append([]any{self}, args(f)...))
	}
}

func (c *compiler) constructor(e *ast.TableExpr) expression {
	type field struct {
		pair  *operands  // a key and its value
		value expression // or else the next of the array
	}
	var (
		fields []field
		rest   = list(func(*frame) []any { return nil })
		listed int
	)
	for i, given := range e.Fields {
		switch {
		case given.Key != nil:
			fields = append(fields, field{pair: c.operands(given.Key, given.Value)})
		case i == len(e.Fields)-1 && givesSeveral(given.Value):
			ascend := c.descend(e)
			rest = c.several(given.Value)
			ascend()
		default:
			fields = append(fields, field{value: c.expression(given.Value)})
			listed++
		}
	}
	c.nodes += callSteps
	return func(f *frame) any {
		tb := f.newTable(listed)
		var keyed []entry
		for _, field := range fields {
			if field.pair == nil {
				tb.array = append(tb.array, field.value(f))
			} else {
				key, value := field.pair.of(f)
				keyed = append(keyed, entry{key, value})
			}
		}
		more := rest(f)
		f.allocate(len(more) * 2 * valueSize)
		tb.array = append(tb.array, more...)
		length := len(tb.array)
		tb.trim()
		for _, e := range keyed {
			if i := position(e.key); i == 0 || i > length {
				f.rawSet(tb, e.key, e.value)
			}
		}
		return tb
	}
}
