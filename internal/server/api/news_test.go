package api

import "testing"

func TestAClusterThatIsNamedBeforeTheNodeIsReadyIsStillChecked(t *testing.T) {
	r := startDetached(t)
	c := r.dial()
	c.do("HELLO 3")
	c.expect("CLIENT TAGGED another", "-NOTREADY …")
	r.Attach(1, r.adversary)
	c.expect("SET seat ann", "-ERR this connection asked for another cluster…")
}

func TestANamedClusterIsCheckedWhateverElseRefusedItsName(t *testing.T) {
	r := startDetached(t)
	early := r.dial()
	early.do("HELLO 3")
	early.expect("CLIENT TAGGED test", "-NOTREADY …")
	r.Attach(1, r.adversary)
	early.expect("SET seat ann", "OK")

	r.dial().script(`
		CLIENT TAGGED another -> -ERR CLIENT TAGGED needs RESP3…
		SET seat bob          -> -ERR this connection asked for another cluster…`)
}
