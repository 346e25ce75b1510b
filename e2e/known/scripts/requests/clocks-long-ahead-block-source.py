"""All nodes restart with clocks a day ahead, which stay so for over 30 s, and a producer with the same clock sends one reading.
Then the clocks are set right. Right: the machine's true readings are saved without an operator. CONTROL=1 leaves the clocks alone.
Each node's clock is moved in its own vDSO, so this needs Linux on x86-64."""
import struct
from lib import *


def shift_clock(p, seconds):
    low, high = next([int(x, 16) for x in line.split()[0].split("-")] for line in open(f"/proc/{p.pid}/maps") if "[vdso]" in line)
    with open(f"/proc/{p.pid}/mem", "r+b", 0) as memory:
        memory.seek(low)
        elf = memory.read(high - low)
        at, count = struct.unpack_from("<Q", elf, 40)[0], struct.unpack_from("<H", elf, 60)[0]
        sections = [struct.unpack_from("<IIQQQQII", elf, at + 64 * i) for i in range(count)]
        table = next(x for x in sections if x[1] == 11)
        symbols = struct.iter_unpack("<IBBHQQ", elf[table[4]:table[4] + table[5]])
        entry = next(s[4] for s in symbols if elf.startswith(b"__vdso_clock_gettime\0", sections[table[6]][4] + s[0]))
        spare = len(elf) - 32
        need(os.uname().machine == "x86_64" and not any(elf[spare:]), "cannot move the clock here")
        # mov eax,228; syscall; test edi,edi; jnz done; add qword [rsi],seconds; done: ret
        memory.seek(low + spare), memory.write(b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x07\x48\x81\x06" + struct.pack("<i", seconds) + b"\xc3")
        memory.seek(low + entry), memory.write(b"\xe9" + struct.pack("<i", spare - entry - 5))


def restart(seconds):
    for i in range(3): c.kill(i)
    for i in range(3):
        c.start(i)
        if seconds:
            until(lambda: "[vdso]" in open(f"/proc/{c.p[i].pid}/maps").read(), 5, 0.001)
            c.freeze(i), time.sleep(0.1), shift_clock(c.p[i], seconds), c.thaw(i)
    need(c.wait(range(3), 60), "the nodes did not return")


c = Cluster()
start = history(c)
time.sleep(1)
restart(0 if CONTROL else 86400)
wrong = now() // 1000 * 1000 + DAY
taken = until(lambda: c.call(0, "/v1/write", {"runs": [run("m1", 3001, wrong, 1)]})[0] == 200, 3 if CONTROL else 36, 0.2)
restart(0)
t, last = now() // 1000 * 1000, []


def write():
    last[:] = c.call(0, "/v1/write", {"runs": [run("m1", 1, t, 1, epoch=t)]})
    return last[0] == 200


saved = until(write, 20 if CONTROL or not taken else 3, 0.5)
finish(not saved, "that a true reading is saved", f"{last[0]} {str(last[1])[:170]}; tomorrow's was {'taken' if taken else 'not taken'}")
