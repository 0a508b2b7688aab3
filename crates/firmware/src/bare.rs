//! What a C library would have supplied: an entry point, and the functions that the compiler calls.

use core::arch::global_asm;
use core::panic::PanicInfo;

use graywire_firmware::program;

global_asm!(
    // Leaves the kernel's stack for the one in `layout.ld` before any Rust code runs.
    ".globl _start",
    "_start:",
    "    mov rdi, rsp",
    "    lea rsi, [rip + stack_bottom]",
    "    lea rsp, [rip + stack_top]",
    "    xor ebp, ebp",
    "    call {start}",
    // `rep movsb` is as fast as anything for frames, but slow to start, so short copies avoid it.
    ".globl memcpy",
    "memcpy:",
    "    mov rax, rdi",
    "    mov rcx, rdx",
    "    cmp rdx, 16",
    "    jb 4f",
    "    cmp rdx, 256",
    "    ja 3f",
    "    movups xmm1, [rsi + rdx - 16]",
    "    sub rdx, 16",
    "    xor ecx, ecx",
    "2:  movups xmm0, [rsi + rcx]",
    "    movups [rdi + rcx], xmm0",
    "    add rcx, 16",
    "    cmp rcx, rdx",
    "    jb 2b",
    "    movups [rdi + rdx], xmm1",
    "    ret",
    "3:  rep movsb",
    "    ret",
    "4:  cmp rdx, 8",
    "    jb 3b",
    "    mov rcx, [rsi]",
    "    mov rsi, [rsi + rdx - 8]",
    "    mov [rdi], rcx",
    "    mov [rdi + rdx - 8], rsi",
    "    ret",
    ".globl memmove",
    "memmove:",
    "    mov rax, rdi",
    "    mov rcx, rdx",
    "    cmp rdi, rsi",
    "    jbe 3f",
    "    jrcxz 3f",
    "2:  mov dl, [rsi + rcx - 1]",
    "    mov [rdi + rcx - 1], dl",
    "    dec rcx",
    "    jnz 2b",
    "3:  rep movsb",
    "    ret",
    ".globl memset",
    "memset:",
    "    mov r8, rdi",
    "    mov eax, esi",
    "    mov rcx, rdx",
    "    rep stosb",
    "    mov rax, r8",
    "    ret",
    ".globl memcmp, bcmp",
    "memcmp:",
    "bcmp:",
    "    xor eax, eax",
    "    xor ecx, ecx",
    "2:  cmp rcx, rdx",
    "    je 3f",
    "    movzx eax, byte ptr [rdi + rcx]",
    "    movzx r8d, byte ptr [rsi + rcx]",
    "    inc rcx",
    "    sub eax, r8d",
    "    jz 2b",
    "3:  ret",
    // The prebuilt `core` names this, though nothing here unwinds.
    ".globl rust_eh_personality",
    "rust_eh_personality:",
    "    ud2",
    start = sym program::start,
);

#[panic_handler]
fn panic(info: &PanicInfo<'_>) -> ! {
    program::fail(info)
}
