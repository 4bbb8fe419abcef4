package judge

import (
	"fmt"
	"strconv"
)

var poolCommands = []string{"POOL", "POOLLIMIT", "RESERVE", "CLAIM", "UNRESERVE", "REFUND"}

// poolForm is a pool's value in a history, and POOL's reply. Each hold is a key of its own there.
const poolForm = "[:%d :%d :%d]"

// executeOnPool executes a command on a pool whose holds do not expire.
func (s state) executeOnPool(name, pool string, args []string) (result string) {
	if name == "POOL" {
		return text(s.get(pool))
	}
	var limit, sold, held int
	_, err := fmt.Sscanf(s.get(pool), poolForm, &limit, &sold, &held)
	switch absent := err != nil; {
	case absent && name == "RESERVE": // token n PX ms LIMIT max
		limit = integer(args[5])
	case absent && name != "POOLLIMIT":
		return number(0)
	}
	hold := pool + "/" + args[0]
	had := integer(s.get(hold))
	has := had
	switch name {
	case "POOLLIMIT":
		limit, result = integer(args[0]), "OK"
	case "REFUND":
		n := min(sold, integer(args[0]))
		sold, result = sold-n, number(n)
	case "RESERVE":
		has, result = integer(args[1]), number(1)
		if sold+held-had+has > limit {
			return number(0)
		}
	case "CLAIM":
		sold, has, result = sold+had, 0, number(had)
	case "UNRESERVE":
		has, result = 0, number(had)
	}
	s.store(hold, strconv.Itoa(has))
	s.store(pool, fmt.Sprintf(poolForm, limit, sold, held-had+has))
	return result
}

func integer(word string) int {
	n, _ := strconv.Atoi(word)
	return n
}
