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
		return c.indexing(e)
	case *ast.LogicalOpExpr:
		a, b, decisive := c.operand(e.Lhs), c.operand(e.Rhs), e.Operator == "or"
		return func(f *frame) any {
			if v := a.value(f); truth(v) == decisive {
				return v
			}
			return b.value(f)
		}
	case *ast.RelationalOpExpr:
		return c.comparison(e)
	case *ast.StringConcatOpExpr:
		left, right := c.operand(e.Lhs), c.operand(e.Rhs)
		return func(f *frame) any {
			a := left.value(f)
			return f.concat(a, right.value(f))
		}
	case *ast.ArithmeticOpExpr:
		return c.arithmetic(e)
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
	return func(f *frame) any {
		top := f.top
		v := first(values(f))
		f.top = top
		return v
	}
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
	singles := make([]*operand, len(exprs))
	for i, e := range exprs {
		singles[i] = c.operand(e)
	}
	return func(f *frame) []any {
		values := f.take(len(singles))
		for i, e := range singles {
			values[i] = e.value(f)
		}
		if rest == nil {
			return values
		}
		more := rest(f)
		f.step(len(more))
		if len(values) == 0 {
			return more
		}
		return f.join(values, more)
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
		return f.call(method, f.join([]any{self}, args(f)))
	}
}

func (c *compiler) constructor(e *ast.TableExpr) expression {
	type field struct {
		key   *operand // nil for the next of the array
		value *operand
	}
	var (
		fields []field
		rest   = list(func(*frame) []any { return nil })
		listed int
	)
	for i, given := range e.Fields {
		switch {
		case given.Key != nil:
			fields = append(fields, field{c.operand(given.Key), c.operand(given.Value)})
		case i == len(e.Fields)-1 && givesSeveral(given.Value):
			ascend := c.descend(e)
			rest = c.several(given.Value)
			ascend()
		default:
			fields = append(fields, field{value: c.operand(given.Value)})
			listed++
		}
	}
	c.nodes += callSteps
	return func(f *frame) any {
		tb, top := f.newTable(listed), f.top
		keyed := f.take(2 * (len(fields) - listed))[:0] // each key, and then its value
		for _, field := range fields {
			if field.key == nil {
				tb.array = append(tb.array, field.value.value(f))
			} else {
				key, value := field.key.value(f), field.value.value(f)
				keyed = append(keyed, field.key.now(f, key), value)
			}
		}
		more := rest(f)
		f.allocate(len(more) * 2 * valueSize)
		tb.array = append(tb.array, more...)
		length := len(tb.array)
		tb.trim()
		tb.entries = make([]entry, 0, min(len(keyed)/2, fewEntries))
		for ; len(keyed) > 0; keyed = keyed[2:] {
			if i := position(keyed[0]); i == 0 || i > length {
				f.rawSet(tb, keyed[0], keyed[1])
			}
		}
		f.top = top
		return tb
	}
}
