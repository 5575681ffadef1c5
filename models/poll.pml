/*
 * How the nodes of a shared inbox's copies decide a question that the arbiter has forgotten.
 *
 * Node 0 has seeded node 1. Any copy may seed another node, stop, or bid at any moment. The arbiter
 * forgets once, perhaps while its verdict is on its way. A node whose bid is refused polls the nodes
 * that it names, then those that they name, and so on, one step at a time.
 *
 * Property: no two nodes hear different verdicts.
 *
 *     spin -a [FLAG] poll.pml && cc -O2 -DSAFETY -o pan pan.c && ./pan
 *
 * No error with no flag, or with -DNODES=4. Each of these must produce one:
 *     -DLATE_VERDICT   a node that has answered a poll still hears the arbiter's verdict
 *     -DPOLLS_CROSS    a node answers a poll and goes on with its own
 *     -DFORGETS_COPIES a holder that stops forgets its standbys, though it had several
 */

#ifndef NODES
#define NODES 3
#endif
#define NONE 255

byte verdict = NONE;            /* the arbiter's */
bool is_forgotten;

bool has_copy[NODES], was_seeded[NODES];
byte names[NODES];              /* a bit for each node */
bool awaits[NODES];             /* the arbiter's verdict is on its way to this node */
bool is_closed[NODES];
byte heard[NODES] = NONE;
byte reached[NODES], answered[NODES];   /* of its poll, if it has one */

hidden byte i;

#define me     _pid
#define BIT(n) (1 << (n))

inline hear(winner) {
    for (i : 0 .. NODES - 1) { assert(heard[i] == NONE || heard[i] == winner) }
    heard[me] = winner; reached[me] = 0; answered[me] = 0
}

#ifdef POLLS_CROSS
#define holds_up(n) false
#define yields_to_me(n) false
#else
#define holds_up(n) (reached[n] && n > me)
#define yields_to_me(n) (n < me)
#endif
#ifdef LATE_VERDICT
#define listens true
#else
#define listens (!is_closed[me])
#endif
#ifdef FORGETS_COPIES
#define is_leaf true
#else
#define is_leaf (!(names[me] & (names[me] - 1)))
#endif

inline with(n) {
    if
    :: d_step { has_copy[me] && !was_seeded[n] ->
                has_copy[n] = true; was_seeded[n] = true; names[n] = BIT(me); names[me] = names[me] | BIT(n) }
    :: d_step { (reached[me] & ~answered[me] & BIT(n)) && !holds_up(n) ->
                is_closed[n] = true;
                if :: yields_to_me(n) -> reached[n] = 0; answered[n] = 0 :: else fi;
                if
                :: heard[n] != NONE -> hear(heard[n])
                :: else -> answered[me] = answered[me] | BIT(n); reached[me] = reached[me] | names[n]
                fi }
    fi
}

active [NODES] proctype Node() {
    d_step {
        if
        :: me == 0 -> for (i : 0 .. 1) { has_copy[i] = true; was_seeded[i] = true; names[i] = BIT(1 - i) }
        :: else
        fi;
        skip
    }
end:
    do
    :: with(0) :: with(1) :: with(2)
#if NODES > 3
    :: with(3)
#endif
    :: d_step { me == 0 && !is_forgotten -> is_forgotten = true }
    :: d_step { has_copy[me] && !is_forgotten && !awaits[me] && heard[me] == NONE ->
                awaits[me] = true; if :: verdict == NONE -> verdict = me :: else fi }
    :: d_step { awaits[me] -> awaits[me] = false; if :: listens -> hear(verdict) :: else fi }
    :: d_step { has_copy[me] && is_forgotten && !reached[me] && heard[me] == NONE ->
                is_closed[me] = true; answered[me] = BIT(me); reached[me] = BIT(me) | names[me] }
    :: d_step { reached[me] && reached[me] == answered[me] -> hear(me) }
    :: d_step { has_copy[me] -> has_copy[me] = false; if :: is_leaf -> names[me] = 0 :: else fi }
    od
}
