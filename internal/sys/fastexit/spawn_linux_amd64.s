#include "textflag.h"

#define SYS_clone 56
#define CLONE_VM  0x100

// func spawn(first *call) int
TEXT ·spawn(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ  first+0(FP), BX
	MOVQ  $SYS_clone, AX
	MOVQ  $CLONE_VM, DI
	XORQ  SI, SI
	SYSCALL
	TESTQ AX, AX
	JZ    child
	MOVQ  AX, ret+8(FP)
	RET

child:
	// The stack is still the parent's, and must not be touched.
	MOVQ 0(BX), AX
	MOVQ 8(BX), DI
	MOVQ 16(BX), SI
	MOVQ 24(BX), DX
	SYSCALL
	ADDQ $32, BX
	JMP  child
