package eval_test

import "testing"

func TestAnIntersectionWeighsInfinityAsRedisDoes(t *testing.T) {
	g := newGroup()
	g.expect(t, "ZADD {q}a 5 ann -> :1", "ZADD {q}b inf ann -> :1", "ZADD {q}zero 0 ann -> :1")
	for aggregate, like := range map[string]string{"SUM": "{q}zero", "MIN": "{q}a", "MAX": "{q}a"} {
		g.expect(t, "ZINTER 2 {q}a {q}b WEIGHTS 1 0 AGGREGATE "+aggregate+" WITHSCORES -> "+g.do("ZINTER 1 "+like+" WITHSCORES"))
	}
}
