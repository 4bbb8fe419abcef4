package lua

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// A compiler turns one function's syntax into closures.
type compiler struct {
	outer    *compiler
	code     *code
	varargs  bool
	scope    []*variable
	captures []capture
	loops    int // around the current statement
	nesting  int
	nodes    int // of the expressions that no statement has been charged for yet
}

// A capture says where the enclosing function has one of a function's upvalues.
type capture struct {
	name    string
	local   *variable // or, if that is nil,
	upvalue int
}

// A mistake is the panic that ends a compilation.
type mistake string

func refuse(at ast.PositionHolder, why string) {
	panic(mistake(fmt.Sprintf("user_script:%d: %s", at.Line(), why)))
}

func compile(source string) (main *code, err error) {
	const prefix = "ERR Error compiling script: "
	chunk, err := parse.Parse(strings.NewReader(source), "user_script")
	if err != nil {
		return nil, errors.New(prefix + oneLine(strings.Join(strings.Fields(err.Error()), " ")))
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case mistake:
			err = errors.New(prefix + string(cause))
		default:
			err = errors.New(BugPrefix + fmt.Sprint(cause))
		}
	}()
	c := &compiler{code: new(code), varargs: true}
	c.code.body = c.block(chunk)
	return c.code, nil
}

// descend is called for each level of syntax, and what it returns after that level.
func (c *compiler) descend(at ast.PositionHolder) (ascend func()) {
	if c.nesting == maxNesting {
		refuse(at, "chunk has too many syntax levels")
	}
	c.nesting++
	return func() { c.nesting-- }
}

// cost returns the steps of the expressions that have been compiled since its last call.
func (c *compiler) cost() int {
	steps := 1 + c.nodes
	c.nodes = 0
	return steps
}

func (c *compiler) declare(at ast.PositionHolder, names ...string) (variables []*variable) {
	if len(c.scope)+len(names) > maxLocals {
		refuse(at, "too many local variables")
	}
	for _, name := range names {
		variables = append(variables, &variable{name: name, slot: len(c.scope) + len(variables)})
	}
	c.scope = append(c.scope, variables...)
	c.code.slots = max(c.code.slots, len(c.scope))
	return variables
}

// maxUpvalues is Lua's own limit.
const maxUpvalues = 60

// resolve returns the local variable of that name, or else the number of the upvalue, or else -1 for a global.
func (c *compiler) resolve(at ast.PositionHolder, name string) (local *variable, upvalue int) {
	for _, v := range slices.Backward(c.scope) {
		if v.name == name {
			return v, -1
		}
	}
	if i := slices.IndexFunc(c.captures, func(u capture) bool { return u.name == name }); i >= 0 || c.outer == nil {
		return nil, i
	}
	local, upvalue = c.outer.resolve(at, name)
	switch {
	case local != nil:
		local.capture()
	case upvalue < 0:
		return nil, -1
	}
	if len(c.captures) == maxUpvalues {
		refuse(at, "too many upvalues")
	}
	c.captures = append(c.captures, capture{name, local, upvalue})
	return nil, len(c.captures) - 1
}

// maxInScope bounds the variables of all enclosing functions, and so the time to resolve a name.
const maxInScope = 2 * maxLocals

func (c *compiler) function(e *ast.FunctionExpr, implicit ...string) expression {
	inScope := 0
	for outer := c; outer != nil; outer = outer.outer {
		inScope += len(outer.scope) + len(outer.captures) + 16
	}
	if inScope > maxInScope {
		refuse(e, "functions are nested too deeply")
	}
	inner := &compiler{outer: c, code: new(code), varargs: e.ParList.HasVargs, nesting: c.nesting}
	inner.code.parameters = inner.declare(e, append(implicit, e.ParList.Names...)...)
	inner.code.body = inner.block(e.Stmts)
	code, captures := inner.code, inner.captures
	return func(f *frame) any {
		f.allocate(tableSize + len(captures)*valueSize)
		fn := &function{code: code, upvalues: make([]*cell, len(captures))}
		for i, u := range captures {
			if u.local != nil {
				fn.upvalues[i] = f.slots[u.local.slot].(*cell)
			} else {
				fn.upvalues[i] = f.upvalues[u.upvalue]
			}
		}
		return fn
	}
}

func (c *compiler) identifier(e *ast.IdentExpr) expression {
	name := e.Value
	switch v, upvalue := c.resolve(e, name); {
	case v != nil:
		return func(f *frame) any {
			if v.captured {
				return f.slots[v.slot].(*cell).value
			}
			return f.slots[v.slot]
		}
	case upvalue >= 0:
		return func(f *frame) any { return f.upvalues[upvalue].value }
	case name == "KEYS":
		return func(f *frame) any { return f.keys }
	case name == "ARGV":
		return func(f *frame) any { return f.args }
	case globals[name] != nil:
		return constant(globals[name])
	}
	return func(f *frame) any {
		if name == "cmsgpack" && f.withMsgpack {
			return msgpackLibrary
		}
		if name == "struct" && f.withStruct {
			return structLibrary
		}
		f.fail("Script attempted to access nonexistent global variable '%.64s'", name)
		return nil
	}
}

// A target is the left side of an assignment. Only one in a table has an object and a key.
type target struct {
	object, key *operand
	local       *variable // that it is, or nil
	set         func(f *frame, object, key, value any)
}

// store takes the object and the key as they were read before the value.
func (to *target) store(f *frame, object, key, value any) {
	to.set(f, to.object.now(f, object), to.key.now(f, key), value)
}

func (c *compiler) target(e ast.Expr) target {
	if e, ok := e.(*ast.AttrGetExpr); ok {
		return target{object: c.operand(e.Object), key: c.operand(e.Key), set: (*frame).setIndex}
	}
	c.nodes++
	name := e.(*ast.IdentExpr).Value
	to := target{object: &operand{read: constant(nil), slot: -1}, key: &operand{read: constant(nil), slot: -1}}
	switch v, upvalue := c.resolve(e, name); {
	case v != nil:
		to.local = v
		to.set = func(f *frame, _, _, value any) {
			if v.captured {
				f.slots[v.slot].(*cell).value = value
			} else {
				f.slots[v.slot] = value
			}
		}
	case upvalue >= 0:
		to.set = func(f *frame, _, _, value any) { f.upvalues[upvalue].value = value }
	default:
		to.set = func(f *frame, _, _, _ any) {
			f.fail("Script attempted to set the global variable '%.64s'; declare it local", name)
		}
	}
	return to
}
