package record

// The scripts that the load sends. The first two take a counter and two seats, the third a log; each takes a token.
const (
	SeatScript = `local n = redis.call('INCR', KEYS[1])
for i = 2, 3 do if redis.call('SET', KEYS[i], ARGV[1], 'NX') then return {n, KEYS[i]} end end
return {n, redis.call('GET', KEYS[2])}`
	FailingScript = `redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2], ARGV[1]) redis.call('DEL', KEYS[3]) return redis.error_reply('SOLDOUT no')`
	AppendScript  = `return redis.call('APPEND', KEYS[1], ARGV[1])`
)

// A Feed is one listing of a tag, and the pages of changes that followed its cursor. Pools are left out.
type Feed struct {
	Tag     string
	Listing Page
	Pages   []Page
}

// A Page is the reply to one SCANV or CHANGES.
type Page struct {
	Node       string `json:",omitempty"`
	Sent, Done Time
	Changes    []Change `json:",omitempty"`
}

// A Change is a line of a Page.
type Change struct {
	Kind, Key, Value string
	Version          uint64
}

// A CartSale is every cart that was begun, and what their keys had when all were finished.
type CartSale struct {
	Carts []*Cart
	Seats map[string]string // absent if free
	Sold  map[string]int64  // by pool
}

// A Cart is one purchase, and each final state that some gateway was told.
type Cart struct {
	Name    string
	Seats   []string
	Units   map[string]int64
	Held    bool // every hold won, and none can have expired
	Lacking bool // some hold lost
	Answers []string
}
