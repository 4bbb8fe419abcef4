package com.tallyhoe.verdict;

/** A cart's result. After PENDING, make the same call again. */
public enum CartState {
    SOLD,
    VOID,
    REFUNDED,
    PENDING
}
