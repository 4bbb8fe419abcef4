package syntax

// Match reports whether key fits a pattern of Redis's kind: * for any bytes,
// ? for one, [a-c] or [^a-c] for one of a set, and \ to take the next literally.
// Unlike path.Match, it has no separator and no invalid patterns.
//
// Only the latest * is ever tried again, so the time is at most the product of
// the two lengths.
func Match(pattern, key []byte) bool {
	var afterStar, starKey []byte
	starred := false
	for len(pattern) > 0 || len(key) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			starred, afterStar, starKey = true, pattern, key
			continue
		}
		if len(pattern) > 0 && len(key) > 0 {
			if rest, ok := matchByte(pattern, key[0]); ok {
				pattern, key = rest, key[1:]
				continue
			}
		}
		if !starred || len(starKey) == 0 {
			return false
		}
		starKey = starKey[1:]
		pattern, key = afterStar, starKey
	}
	return true
}

// matchByte holds b against the first element of pattern.
func matchByte(pattern []byte, b byte) (rest []byte, ok bool) {
	switch {
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchSet(pattern[1:], b)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == b
	}
	return pattern[1:], pattern[0] == b
}

func matchSet(set []byte, b byte) (rest []byte, ok bool) {
	negated := len(set) > 0 && set[0] == '^'
	if negated {
		set = set[1:]
	}
	for len(set) > 0 && set[0] != ']' {
		switch {
		case set[0] == '\\' && len(set) > 1:
			ok, set = ok || set[1] == b, set[2:]
		case len(set) > 2 && set[1] == '-':
			ok, set = ok || min(set[0], set[2]) <= b && b <= max(set[0], set[2]), set[3:]
		default:
			ok, set = ok || set[0] == b, set[1:]
		}
	}
	return set[min(1, len(set)):], ok != negated
}
