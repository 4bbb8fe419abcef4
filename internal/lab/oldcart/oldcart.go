// Package oldcart has the script with which gateways of 1b9dac7c confirm carts. Tests play such gateways.
package oldcart

import _ "embed"

// Script takes one step, and returns the key and arguments of the next, or the result. The first is: list, "open", name, key, units…
//
//go:embed cart.lua
var Script string
