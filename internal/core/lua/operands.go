package lua

import "github.com/yuin/gopher-lua/ast"

// An operand is an expression that is read without a call if it is a variable in a slot.
// Its value may be used only after others have run. If it is a local variable, Lua then uses the variable itself, and not a copy.
type operand struct {
	read  expression
	slot  int       // or -1; see [variable.capture]
	local *variable // or nil
}

func (c *compiler) operand(e ast.Expr) *operand {
	o := &operand{read: c.expression(e), slot: -1}
	if name, ok := e.(*ast.IdentExpr); ok {
		o.local, _ = c.resolve(e, name.Value)
	}
	if v := o.local; v != nil && !v.captured {
		o.slot, v.operands = v.slot, append(v.operands, o)
	}
	return o
}

func (o *operand) value(f *frame) any {
	if o.slot >= 0 {
		return f.slots[o.slot]
	}
	return o.read(f)
}

// now returns the value to use, given the one that was read. A call may have set the variable since.
func (o *operand) now(f *frame, read any) any {
	if o.local != nil && o.local.captured && !f.unrevised {
		return f.slots[o.local.slot].(*cell).value
	}
	return read
}

func (c *compiler) arithmetic(e *ast.ArithmeticOpExpr) expression {
	left, right, op := c.operand(e.Lhs), c.operand(e.Rhs), operators[e.Operator]
	c.nodes += op.steps
	sign := e.Operator[0]
	return func(f *frame) any {
		a, b := left.value(f), right.value(f)
		a = left.now(f, a)
		x, isNumber := a.(float64)
		y, bothAre := b.(float64)
		switch {
		case !isNumber || !bothAre || sign == '^':
			return f.arithmetic(&op, a, b)
		case sign == '+':
			return f.box(x + y)
		case sign == '-':
			return f.box(x - y)
		}
		return f.box(op.apply(x, y))
	}
}

func (c *compiler) comparison(e *ast.RelationalOpExpr) expression {
	left, right := c.operand(e.Lhs), c.operand(e.Rhs)
	if e.Operator == "==" || e.Operator == "~=" {
		wanted := e.Operator == "=="
		return func(f *frame) any {
			a, b := left.value(f), right.value(f)
			return f.equal(left.now(f, a), b) == wanted
		}
	}
	orEqual, reversed := len(e.Operator) == 2, e.Operator[0] == '>'
	return func(f *frame) any {
		a, b := left.value(f), right.value(f)
		a = left.now(f, a)
		if reversed {
			a, b = b, a
		}
		x, isNumber := a.(float64)
		if y, bothAre := b.(float64); isNumber && bothAre {
			return x < y || orEqual && x == y
		}
		return f.less(a, b, orEqual)
	}
}

func (c *compiler) indexing(e *ast.AttrGetExpr) expression {
	object, key := c.operand(e.Object), c.operand(e.Key)
	return func(f *frame) any {
		a, b := object.value(f), key.value(f)
		return f.index(object.now(f, a), b)
	}
}
