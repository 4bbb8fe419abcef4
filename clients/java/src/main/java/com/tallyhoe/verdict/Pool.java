package com.tallyhoe.verdict;

/** A pool's units. */
public record Pool(long limit, long sold, long held) {}
