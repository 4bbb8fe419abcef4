package lua

import "github.com/yuin/gopher-lua/ast"

// A statement is a compiled one.
type statement func(*frame) flow

// flow says how a statement has ended.
type flow uint8

const (
	goesOn flow = iota
	breaks
	returns
)

// afterLoop returns the flow of a loop that its body has ended.
func (w flow) afterLoop() flow {
	if w == breaks {
		return goesOn
	}
	return w
}

// A block is a list of statements, each of which is charged for its own expressions before it runs.
type block []struct {
	run         statement
	line, steps int
}

func (b block) run(f *frame) flow {
	t := f.thread
	top := t.top
	for i := range b {
		s := &b[i]
		t.line = s.line
		t.step(s.steps)
		if w := s.run(f); w != goesOn {
			return w
		}
		t.top = top
	}
	return goesOn
}

func (c *compiler) block(stmts []ast.Stmt) block {
	defer c.leave(len(c.scope))
	return c.sequence(stmts)
}

// leave ends the scope of all but the first so many variables.
func (c *compiler) leave(variables int) { c.scope = c.scope[:variables] }

// sequence is block, without a scope of its own.
func (c *compiler) sequence(stmts []ast.Stmt) block {
	outer := c.nodes
	c.nodes = 0
	list := make(block, len(stmts))
	for i, s := range stmts {
		list[i].run, list[i].line = c.statement(s), s.Line()
		list[i].steps = c.cost()
	}
	c.nodes = outer
	return list
}

func (c *compiler) statement(s ast.Stmt) statement {
	defer c.descend(s)()
	switch s := s.(type) {
	case *ast.LocalAssignStmt:
		return c.local(s)
	case *ast.AssignStmt:
		return c.assignment(s)
	case *ast.FuncDefStmt:
		if s.Name.Func != nil {
			return assign(c.target(s.Name.Func), c.function(s.Func))
		}
		method := &ast.AttrGetExpr{Object: s.Name.Receiver, Key: &ast.StringExpr{Value: s.Name.Method}}
		return assign(c.target(method), c.function(s.Func, "self"))
	case *ast.FuncCallStmt:
		call := c.call(s.Expr.(*ast.FuncCallExpr))
		return func(f *frame) flow {
			call(f)
			return goesOn
		}
	case *ast.DoBlockStmt:
		return c.block(s.Stmts).run
	case *ast.IfStmt:
		test, then, otherwise := c.expression(s.Condition), c.block(s.Then), c.block(s.Else)
		return func(f *frame) flow {
			if truth(test(f)) {
				return then.run(f)
			}
			return otherwise.run(f)
		}
	case *ast.ReturnStmt:
		values := c.list(s.Exprs)
		return func(f *frame) flow {
			f.returned = values(f)
			return returns
		}
	case *ast.BreakStmt:
		if c.loops == 0 {
			refuse(s, "no loop to break")
		}
		return func(*frame) flow { return breaks }
	}
	return c.loop(s)
}

func (c *compiler) local(s *ast.LocalAssignStmt) statement {
	if len(s.Names) > 1 || len(s.Exprs) != 1 {
		values := c.list(s.Exprs)
		variables := c.declare(s, s.Names...)
		return func(f *frame) flow {
			f.declareAll(variables, values(f))
			return goesOn
		}
	}
	// The parser gives "local function f" and "local f = function" one form. Both get the meaning of the first: f can call itself.
	if fn, ok := s.Exprs[0].(*ast.FunctionExpr); ok {
		v := c.declare(s, s.Names...)[0]
		define := assign(c.target(&ast.IdentExpr{Value: v.name}), c.function(fn))
		return func(f *frame) flow {
			f.declare(v, nil)
			return define(f)
		}
	}
	value := c.expression(s.Exprs[0])
	v := c.declare(s, s.Names...)[0]
	return func(f *frame) flow {
		f.declare(v, value(f))
		return goesOn
	}
}

func assign(to target, value expression) statement {
	if v := to.local; v != nil {
		return func(f *frame) flow {
			if result := value(f); v.captured {
				to.set(f, nil, nil, result)
			} else {
				f.slots[v.slot] = result
			}
			return goesOn
		}
	}
	return func(f *frame) flow {
		object, key := to.object.value(f), to.key.value(f)
		to.store(f, object, key, value(f))
		return goesOn
	}
}

func (c *compiler) assignment(s *ast.AssignStmt) statement {
	if len(s.Lhs) == 1 && len(s.Rhs) == 1 {
		return assign(c.target(s.Lhs[0]), c.expression(s.Rhs[0]))
	}
	targets := make([]target, len(s.Lhs))
	for i, e := range s.Lhs {
		targets[i] = c.target(e)
	}
	// The last target is set first. So Lua does copy a variable that a later target is, as in "t[i], i = x, i + 1".
	later := map[*variable]bool{}
	for i := len(targets) - 1; i >= 0; i-- {
		for _, o := range []*operand{targets[i].object, targets[i].key} {
			if later[o.local] {
				o.local = nil
			}
		}
		later[targets[i].local] = true
	}
	list := c.list(s.Rhs)
	return func(f *frame) flow {
		places := f.take(2 * len(targets))
		for i, to := range targets {
			places[2*i] = to.object.value(f)
			places[2*i+1] = to.key.value(f)
		}
		values := list(f)
		for i := len(targets) - 1; i >= 0; i-- {
			targets[i].store(f, places[2*i], places[2*i+1], nth(values, i))
		}
		return goesOn
	}
}

func (c *compiler) loop(s ast.Stmt) statement {
	defer c.leave(len(c.scope))
	c.loops++
	defer func() { c.loops-- }()
	switch s := s.(type) {
	case *ast.WhileStmt:
		test, body := c.expression(s.Condition), c.sequence(s.Stmts)
		return repeat(test, body, constant(false), c.cost())
	case *ast.RepeatStmt:
		body, done := c.sequence(s.Stmts), c.expression(s.Condition)
		return repeat(constant(true), body, done, c.cost())
	case *ast.NumberForStmt:
		return c.numericFor(s)
	case *ast.GenericForStmt:
		return c.genericFor(s)
	}
	refuse(s, "Lua 5.1 has no goto")
	return nil
}

func repeat(while expression, body block, until expression, steps int) statement {
	return func(f *frame) flow {
		for {
			f.step(steps)
			if !truth(while(f)) {
				return goesOn
			}
			if w := body.run(f); w != goesOn || truth(until(f)) {
				return w.afterLoop()
			}
		}
	}
}

func (c *compiler) numericFor(s *ast.NumberForStmt) statement {
	bounds := [3]expression{c.expression(s.Init), c.expression(s.Limit), constant(1.0)}
	if s.Step != nil {
		bounds[2] = c.expression(s.Step)
	}
	v := c.declare(s, s.Name)[0]
	body := c.sequence(s.Stmts)
	return func(f *frame) flow {
		var numbers [3]float64
		for i, bound := range bounds {
			n, ok := f.toNumber(bound(f))
			if !ok {
				f.fail("'for' initial value, limit and step must be numbers")
			}
			numbers[i] = n
		}
		if !f.unrevised { // Lua takes a step back and then one forward, which can round
			numbers[0] = numbers[0] - numbers[2] + numbers[2]
		}
		for i, limit, by := numbers[0], numbers[1], numbers[2]; by > 0 && i <= limit || by <= 0 && i >= limit; i += by {
			f.step(2)
			f.declare(v, f.box(i))
			if w := body.run(f); w != goesOn {
				return w.afterLoop()
			}
		}
		return goesOn
	}
}

func (c *compiler) genericFor(s *ast.GenericForStmt) statement {
	list := c.list(s.Exprs)
	variables := c.declare(s, s.Names...)
	body := c.sequence(s.Stmts)
	return func(f *frame) flow {
		start := list(f)
		iterator, state, control := nth(start, 0), nth(start, 1), nth(start, 2)
		for top := f.top; ; f.top = top {
			values := f.call(iterator, f.results(state, control))
			control = first(values)
			if control == nil {
				return goesOn
			}
			f.declareAll(variables, values)
			if w := body.run(f); w != goesOn {
				return w.afterLoop()
			}
		}
	}
}
