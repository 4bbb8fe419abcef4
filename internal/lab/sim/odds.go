package sim

import "math/rand/v2"

// odds are the chances of each fault in a round of a [longPause]. Every run has
// its own, and leaves most faults out, as each tends to hide what the others would reach.
type odds struct {
	// Before the disk is lost:
	move, storm, starve, powerCut, replace, partition float64
	copyDisk, publish                                 float64 // for each current node

	spareLeader float64 // that the lost disk is no leader's, so that the terms stay as they are
	oldDisk     float64 // that the lost disk is an old copy, and not empty or damaged
	restart     float64 // for each other node, that it restarts at the same moment
	stale       float64 // that a node is stale when it has restarted
	staysStale  float64 // that it still is after the round
	heard       float64 // for each link, that a current node hears a stale one

	replayStale, replayOther float64 // for each old message: between stale nodes, and otherwise
	wake                     float64 // that the paused node runs for a moment
}

func drawOdds(dice *rand.Rand) odds {
	sometimes := func(chance float64) float64 { return pick(dice, 0, 0, 0, chance) }
	o := odds{
		move:        pick(dice, 0, 0, 1.0),
		storm:       sometimes(0.5),
		starve:      pick(dice, 0, sometimes(0.4)),
		powerCut:    pick(dice, 0, sometimes(0.6)),
		replace:     pick(dice, 0, sometimes(0.5)),
		copyDisk:    sometimes(0.3),
		publish:     pick(dice, 0, 0.5, 1, 1),
		spareLeader: pick(dice, 0, 1, 1.0),
		oldDisk:     pick(dice, 0.5, 1, 1),
		restart:     sometimes(0.15),
		stale:       1 - sometimes(0.3),
		staysStale:  sometimes(0.2),
		heard:       pick(dice, 0, 0.3, 1, 1, 1),
		replayStale: 1 - sometimes(0.5),
		replayOther: pick(dice, sometimes(0.02), sometimes(0.2)),
		wake:        pick(dice, 0, 0, 0.5, 1),
	}
	o.partition = max(o.replace, pick(dice, 0, sometimes(0.2)))
	return o
}

// drawLongPauseShape returns a shape in which something can happen while a node is
// paused. Three replicas cannot make up for a lost disk then, unless they move.
// One lost disk must be safe with any grace period, and a short one is the harder case.
func drawLongPauseShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.odds, sh.badClocks, sh.groupCount = drawOdds(dice), 0, pick(dice, 1, 1, 1, 1, 1, 1, 1, 2)
	sh.settings.Grace = pick(dice, timeout/20, timeout/20, timeout/20, 3*timeout)
	if sh.odds.move > 0 {
		sh.replicas = pick(dice, 3, 3, 3, 3, 4, 5)
		sh.nodeCount = sh.replicas + pick(dice, 1, 2, 3, 3)
	} else {
		sh.replicas = pick(dice, 3, 4, 5, 5, 5, 5, 5, 5)
		sh.nodeCount = sh.replicas + dice.IntN(2)
	}
	return sh
}
