package command

// NewSeal returns the Write after which its group takes no more writes, and answers no more reads.
func NewSeal() Write { return Write{byte(Seal), 0} }
