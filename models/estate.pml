/*
 * A shared inbox with two standbys: who stays for a second round, and who may
 * go on without a verdict.
 *
 * Node 0 holds the inbox, and may swap once with node 1 or renew its question. Any node may suspect
 * any other at any moment, and one that has crashed or can get no verdict is
 * one that takes no more such steps. succession.pml has the pins, the heirs and
 * the new standbys.
 *
 * Property: at most one node goes on without the others.
 *
 *     spin -a [FLAG] estate.pml && cc -O2 -DSAFETY -o pan pan.c && ./pan
 *
 * No error with no flag. Each of these must produce one:
 *     -DYIELD_ALONE      the old holder gives way to a winner, though another standby has not yielded
 *     -DLEAVE_TO_ANY     a holder that has given up does the same for a standby that has won nothing
 *     -DLOSER_STAYS      a standby stays for a second round even if it has lost to its holder
 *     -DNO_GUARD         the holder after a swap does not add the guard of its question
 *     -DNO_LATER         a standby that has lost during a renewal does not ask its later question
 *     -DPASS_ANY         it goes on past that question whoever has won it
 *     -DONLY_THE_LOST    an outbid holder has no second round for the questions that it had yet to ask
 */

#define NODES 3
#define NONE 255
#define RENEWED (1 << 16)
#define ROUNDS_END (256 | 512 | 1024 | 2048)

mtype = { IDLE, HOLDER, STANDBY };

/* A question is a bit. Its guard is the next one, and its second round the one after that. */
mtype role[NODES];
int   questions[NODES], won[NODES];
int   asked[NODES];             /* the question whose verdict it has yet to hear */
int   decided, verdicts[NODES]; /* the questions that went to each node */
int   later[NODES];             /* those that it may lose to the winner, and passes then */
byte  term[NODES], holder[NODES], successor[NODES] = NONE;
bool  outbid[NODES], provisional[NODES];
byte  members[NODES], fed;      /* a bit for each node; `fed` have heard from the holder after the swap */
bool  swapped, renewed, handover;

/* What a holder that has stopped remembers. */
byte estate[NODES] = NONE;      /* the term in which it held the inbox */
bool unclaimed[NODES];
byte yielded;                   /* the first standbys that never took over, and never will */
bool is_first[NODES];           /* it is still such a standby */

bool gone_on;

#define me        _pid
#define BIT(n)    (1 << (n))
#define open      (questions[me] & ~won[me])
#define oldest    (open & -open)
#define has_won   (role[me] != IDLE && questions[me] && !open)
#define has_lost  (asked[me] && !(verdicts[me] & asked[me]))
#define winner    ((verdicts[0] & asked[me]) -> 0 : ((verdicts[1] & asked[me]) -> 1 : 2))
#define others_have_yielded(n) (!(members[n] & ~yielded & ~BIT(me)))

#ifdef YIELD_ALONE
#define gives_way(n) true
#else
#define gives_way(n) others_have_yielded(n)
#endif
#ifdef LEAVE_TO_ANY
#define abdicates(n) true
#else
#define abdicates(n) others_have_yielded(n)
#endif
#ifdef LOSER_STAYS
#define lost_to_standby true
#else
#define lost_to_standby (winner != (successor[me] == NONE -> holder[me] : successor[me]))
#endif
#define stays (!outbid[me] && lost_to_standby)
#ifdef NO_LATER
#define unasked 0
#else
#define unasked (open & ~asked[me])
#endif
#ifdef PASS_ANY
#define is_passed (later[me] & asked[me])
#else
#define is_passed ((later[me] & asked[me]) && winner == holder[me])
#endif
#ifdef ONLY_THE_LOST
#define unsettled asked[me]
#else
#define unsettled open
#endif

inline bid_for(next) { questions[me] = next; won[me] = 0; asked[me] = 0; later[me] = 0 }
inline go() {
    if :: is_first[me] -> yielded = yielded | BIT(me) :: else fi;
    role[me] = IDLE; bid_for(0)
}
inline go_on() {
    printf("%d goes on\n", me); assert(!gone_on); gone_on = true;
    is_first[me] = false; estate[me] = NONE; role[me] = IDLE; bid_for(0)
}
inline outbid_by(n) { role[me] = STANDBY; outbid[me] = true; provisional[me] = false; holder[me] = n; term[me]++ }

/* A feed brings the holder's questions. A standby that has been outbid takes none. */
inline feed(n) {
    d_step { role[me] == HOLDER && !provisional[me] && (members[me] & BIT(n)) && role[n] == STANDBY && !outbid[n] ->
             questions[n] = questions[me]; won[n] = won[n] & questions[n]; asked[n] = asked[n] & questions[n];
             holder[n] = me; successor[n] = NONE; fed = fed | BIT(n) }
}

active [NODES] proctype Node() {
    d_step {
        questions[me] = 1;
        if :: me == 0 -> role[me] = HOLDER; members[me] = BIT(1) | BIT(2) :: else -> role[me] = STANDBY; is_first[me] = true fi
    }
end:
    do
    :: d_step { me == 0 && role[me] == HOLDER && !swapped && !renewed && !term[me] && !won[me] && !asked[me] ->
                swapped = true; handover = true; fed = 0;
                role[me] = STANDBY; is_first[me] = true; holder[me] = 1; members[me] = 0 }
    :: d_step { me == 2 && swapped && role[me] == STANDBY && !outbid[me] && holder[me] == 0 -> successor[me] = 1 }
    :: d_step { me == 1 && handover && role[me] == STANDBY && !outbid[me] && is_first[me] ->
                handover = false; role[me] = HOLDER; is_first[me] = false; members[me] = BIT(0) | BIT(2);
#ifndef NO_GUARD
                questions[me] = 3
#endif
              }
    :: feed(0) :: feed(1) :: feed(2)
    :: d_step { role[me] == HOLDER && !provisional[me] && questions[me] > 1 && (questions[me] & 1) && fed == members[me] ->
                questions[me]--; won[me] = won[me] & ~1; asked[me] = asked[me] & ~1 }
    :: d_step { me == 0 && role[me] == HOLDER && !swapped && !renewed && !term[me] ->
                renewed = true; fed = 0; questions[me] = 1 | RENEWED }

    /* Asking and hearing are separate steps. */
    :: d_step { role[me] != IDLE && open && !asked[me] && !(questions[me] & (ROUNDS_END | ROUNDS_END * RENEWED)) ->
                asked[me] = oldest;
                if :: !(decided & asked[me]) -> verdicts[me] = verdicts[me] | asked[me] :: else fi;
                decided = decided | asked[me] }
    :: d_step { asked[me] && !has_lost -> won[me] = won[me] | asked[me]; asked[me] = 0 }
    :: d_step { role[me] == HOLDER && has_won -> go_on() }
    :: d_step { role[me] == STANDBY && has_won ->
                printf("standby %d has won\n", me);
                role[me] = HOLDER; provisional[me] = true; outbid[me] = false; is_first[me] = false;
                term[me]++; members[me] = 0; estate[me] = NONE; bid_for(questions[me] << 2) }
    :: d_step { role[me] == HOLDER && has_lost ->
                printf("holder %d has lost\n", me);
                estate[me] = term[me]; unclaimed[me] = false; outbid_by(winner); bid_for(unsettled << 2) }
    :: d_step { role[me] == STANDBY && has_lost ->
                if
                :: is_passed -> questions[me] = questions[me] & ~asked[me]; later[me] = 0; asked[me] = 0
                :: stays -> printf("standby %d has lost, and stays\n", me);
                   outbid_by(winner); later[me] = unasked;
                   questions[me] = later[me] | asked[me] << 1 | open << 2; won[me] = 0; asked[me] = 0
                :: else -> printf("standby %d has lost\n", me); go()
                fi }

    /* A standby gives up, or is told to resign. So does a holder, also when a winner asks it to. */
    :: d_step { role[me] == STANDBY -> go() }
    :: d_step { role[me] == HOLDER -> estate[me] = term[me]; unclaimed[me] = !provisional[me]; go() }

    :: d_step { role[me] == HOLDER && provisional[me] && estate[holder[me]] == term[me] - 1 && gives_way(holder[me]) ->
                printf("%d yields to %d\n", holder[me], me);
                role[holder[me]] = IDLE; questions[holder[me]] = 0; asked[holder[me]] = 0; go_on() }
    :: d_step { role[me] == STANDBY && !outbid[me] && estate[holder[me]] != NONE && unclaimed[holder[me]] &&
                (members[holder[me]] & BIT(me)) && abdicates(holder[me]) ->
                printf("%d inherits\n", me); go_on() }
    od
}
