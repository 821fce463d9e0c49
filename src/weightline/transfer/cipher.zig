//! Seals and opens frames with AEGIS (RFC 10032), from Zig's standard library. pump.c is the caller.
//!
//! No package for Python has a fast cipher that C can call. hatch_build.py compiles this file once for each width of
//! AES instructions, and each build exports the member of the family that fills it: see `pump_can_seal`.

const std = @import("std");
const cpu = @import("builtin").cpu;
const lanes = if (!cpu.has(.x86, .vaes)) 1 else if (cpu.has(.x86, .avx512f)) 4 else 2;
const Aegis = switch (lanes) {
    1 => std.crypto.aead.aegis.Aegis128L_256,
    2 => std.crypto.aead.aegis.Aegis128X2_256,
    else => std.crypto.aead.aegis.Aegis128X4_256,
};
const Key = [Aegis.key_length]u8;

comptime {
    @export(&seal, .{ .name = std.fmt.comptimePrint("cipher_seal_{d}", .{lanes}) });
    @export(&open, .{ .name = std.fmt.comptimePrint("cipher_open_{d}", .{lanes}) });
}

fn nonce(number: u64) [Aegis.nonce_length]u8 {
    var bytes: [Aegis.nonce_length]u8 = undefined;
    std.mem.writeInt(u128, &bytes, number, .big);
    return bytes;
}

/// Encrypts the body into the frame, where it may lie already, and writes the tag after it. The tag covers the header too.
fn seal(key: *const Key, number: u64, frame: [*]u8, header_bytes: usize, body: [*]const u8, body_bytes: usize) callconv(.c) void {
    const sealed = frame[header_bytes..][0..body_bytes];
    const tag = frame[header_bytes + body_bytes ..][0..Aegis.tag_length];
    Aegis.encrypt(sealed, tag, body[0..body_bytes], frame[0..header_bytes], nonce(number), key.*);
}

/// Decrypts the body in place. If this returns false, the body holds nothing of use.
fn open(key: *const Key, number: u64, frame: [*]u8, header_bytes: usize, body_bytes: usize) callconv(.c) bool {
    const body = frame[header_bytes..][0..body_bytes];
    const tag = frame[header_bytes + body_bytes ..][0..Aegis.tag_length];
    Aegis.decrypt(body, body, tag.*, frame[0..header_bytes], nonce(number), key.*) catch return false;
    return true;
}
