//! Seals and opens frames with AEGIS-128L (RFC 10032), from Zig's standard library. pump.c is the caller.
//!
//! No package for Python has a fast cipher that C can call, and a call from Python for each frame would make the
//! GIL the limit. This file is compiled for the processor's AES instructions: see `pump_can_seal`.

const std = @import("std");
const Aegis = std.crypto.aead.aegis.Aegis128L_256;
const Key = [Aegis.key_length]u8;

fn nonce(number: u64) [Aegis.nonce_length]u8 {
    var bytes: [Aegis.nonce_length]u8 = undefined;
    std.mem.writeInt(u128, &bytes, number, .big);
    return bytes;
}

/// Encrypts the body into the frame, where it may lie already, and writes the tag after it. The tag covers the header too.
export fn cipher_seal(key: *const Key, number: u64, frame: [*]u8, header_bytes: usize, body: [*]const u8, body_bytes: usize) void {
    const sealed = frame[header_bytes..][0..body_bytes];
    const tag = frame[header_bytes + body_bytes ..][0..Aegis.tag_length];
    Aegis.encrypt(sealed, tag, body[0..body_bytes], frame[0..header_bytes], nonce(number), key.*);
}

/// Decrypts the body in place. If this returns false, the body holds nothing of use.
export fn cipher_open(key: *const Key, number: u64, frame: [*]u8, header_bytes: usize, body_bytes: usize) bool {
    const body = frame[header_bytes..][0..body_bytes];
    const tag = frame[header_bytes + body_bytes ..][0..Aegis.tag_length];
    Aegis.decrypt(body, body, tag.*, frame[0..header_bytes], nonce(number), key.*) catch return false;
    return true;
}
