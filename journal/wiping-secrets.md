# Wiping secrets from memory

## Problem

`SecretBytes` zeroes the project's own key buffers. But a PSK or key also passes through Beast's buffers, the JSON
parser, Protocol Buffers strings and gRPC slices, and none of these has an allocator hook.

## Options

1. Wipe each message by hand after use. It misses every copy that a library makes, and every new field needs
   another call.
2. Replace `operator delete`. It misses gRPC's and OpenSSL's `malloc` blocks.
3. Replace `free` and `realloc` in the `ipsecgw` executable (chosen). It is 20 lines and covers every library. The
   packet path does not allocate, so only the control plane pays for the extra stores.

Option 3 depends on glibc's `__libc_free`, and is off in sanitizer builds, which bring their own allocator. It does
not reach copies on the stack or in the kernel's socket buffers.

The allocator later became jemalloc, for [speed](controller-overload.md). It exports its own `operator delete`, which would
bypass a replaced `free`, so its option `junk:free` does the overwriting. `realloc` is still replaced.
