//! BLAKE3 for any size and any processor, from Zig's standard library. hashes.c is the caller.

const std = @import("std");

export fn hash_any_size(bytes: [*]const u8, size: usize, hash: *[32]u8) void {
    std.crypto.hash.Blake3.hash(bytes[0..size], hash, .{});
}
