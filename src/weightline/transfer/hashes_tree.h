// Hashes a whole chunk, LANES nodes at a time. hashes.c includes this once for each width of vector, and defines
// LANES, Words (such a vector), its TARGET, `load_blocks`, and NAMED, which gives each copy of a function a name.

// The specification's function G, with the two words of the message at `m`.
TARGET INLINE void NAMED(mix)(Words *v, int a, int b, int c, int d, const Words *m) {
    UNROLLED for (int half = 0; half < 2; half++) {
        v[a] += m[half], v[a] += v[b], v[d] = ROTATE(v[d] ^ v[a], 16 - 8 * half);
        __asm__("" : "+v"(v[d]));  // Or Clang merges this rotation with the next, which doubles their shuffles.
        v[c] += v[d], v[b] = ROTATE(v[b] ^ v[c], 12 - 5 * half);
    }
}

// Hashes neighbouring nodes, one in each lane: leaves numbered from `leaf` if `flags` is 0, and otherwise parents.
// `out` may be `in`.
TARGET INLINE void NAMED(hash_nodes)(const uint8_t *in, uint32_t leaf, uint32_t flags, uint8_t *out) {
    const Words zero = {0};
    int node_bytes = flags ? BLOCK_BYTES : LEAF_BYTES;
    Words v[16], m[16], leaves;
    UNROLLED for (int lane = 0; lane < LANES; lane++) leaves[lane] = leaf + lane;
    UNROLLED for (int i = 0; i < 8; i++) v[i] = zero + IV[i];
    for (int at = 0; at < node_bytes; at += BLOCK_BYTES) {
        UNROLLED for (int line = 0; line < LANES; line++)
            __builtin_prefetch((const void *)((uintptr_t)in + LANES * (LEAF_BYTES + at) + BLOCK_BYTES * line));
        NAMED(load_blocks)(in + at, node_bytes, m);
        UNROLLED for (int i = 0; i < 4; i++) v[8 + i] = zero + IV[i];
        v[12] = flags ? zero : leaves;
        v[13] = zero;
        v[14] = zero + (uint32_t)BLOCK_BYTES;
        v[15] = zero + (flags ? flags : (at == 0) * LEAF_START | (at == LEAF_BYTES - BLOCK_BYTES) * LEAF_END);
        UNROLLED for (int round = 0; round < 7; round++) {
            UNROLLED for (int i = 0; i < 4; i++) NAMED(mix)(v, i, 4 + i, 8 + i, 12 + i, m + 2 * i);
            UNROLLED for (int i = 0; i < 4; i++)
                NAMED(mix)(v, i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4, m + 8 + 2 * i);
            Words permuted[16];
            UNROLLED for (int i = 0; i < 16; i++) permuted[i] = m[PERMUTATION[i]];
            UNROLLED for (int i = 0; i < 16; i++) m[i] = permuted[i];
        }
        UNROLLED for (int i = 0; i < 8; i++) v[i] ^= v[8 + i];
    }
    uint32_t words[8][LANES];
    memcpy(words, v, sizeof words);
    for (int lane = 0; lane < LANES; lane++)
        for (int i = 0; i < 8; i++) memcpy(out + HASH_BYTES * lane + 4 * i, &words[i][lane], 4);
}

TARGET static void NAMED(hash_chunk)(const uint8_t *chunk, int64_t size, uint8_t *hash) {
    uint8_t level[MAX_CHUNK_BYTES / LEAF_BYTES * HASH_BYTES];
    int count = size / LEAF_BYTES;
    for (int i = 0; i < count; i += LANES) NAMED(hash_nodes)(chunk + i * LEAF_BYTES, i, 0, level + i * HASH_BYTES);
    // Near the root, the lanes beyond the last parent hash what an earlier level left, and are not used.
    while ((count /= 2))
        for (int i = 0; i < count; i += LANES)
            NAMED(hash_nodes)(level + i * BLOCK_BYTES, 0, count == 1 ? PARENT | ROOT : PARENT, level + i * HASH_BYTES);
    memcpy(hash, level, HASH_BYTES);
}

#undef LANES
#undef Words
#undef TARGET
#undef NAMED
