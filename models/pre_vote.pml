/*
 * The pre-vote, by which a front end finds a failed owner without a controller.
 * src/data_plane/steering/failure_poller.h states the rules. A wrong result never reuses a number
 * (successor.pml lets any tenure claim at any time), so this model checks who gets sealed.
 *
 * Each member is in site A, in site B, in a third site that reaches both, or dead. The link between
 * A and B is cut. In the other fault, every link was cut, and each member returns in the first or
 * the second poll. A whole poll may be lost.
 * Each MUTANT_* flag removes one rule.
 */
#define NODE_COUNT 7
#define OWNER_COUNT 2
#define FRONTEND_COUNT 2
#define POLL_COUNT 2

mtype = { SITE_A, SITE_B, THIRD_SITE, DEAD, LATE };

mtype site[NODE_COUNT + FRONTEND_COUNT];
byte witnesses[OWNER_COUNT];  /* A bit for each of three nodes. */
bit is_failed[OWNER_COUNT];
byte poll, pass_count[OWNER_COUNT * FRONTEND_COUNT];
bit is_blackout;

hidden byte node, answer_count, silent_count, hearing_count, has_third_witness, has_third_site;

#define IS_UP(m) (site[m] != DEAD && (site[m] != LATE || poll > 0))
#define IS_CUT(m, n) (site[m] == SITE_A && site[n] == SITE_B)
#define REACHES(m, n) (IS_UP(m) && IS_UP(n) && !IS_CUT(m, n) && !IS_CUT(n, m))
#define IS_WITNESS(n, owner) (witnesses[owner] >> (n) & 1)

#ifdef MUTANT_MINORITY_DECIDES
#define HAS_MAJORITY true
#else
#define HAS_MAJORITY (2 * answer_count > NODE_COUNT)
#endif
#ifdef MUTANT_ONE_SILENT_WITNESS
#define SEAL_QUORUM 1
#else
#define SEAL_QUORUM 2
#endif
#ifdef MUTANT_HEARING_WITNESS_IGNORED
#define NO_WITNESS_HEARS true
#else
#define NO_WITNESS_HEARS (hearing_count == 0)
#endif
#ifdef MUTANT_ANSWERING_SUSPECT_IGNORED
#define IS_MUTE(frontend, owner) true
#else
#define IS_MUTE(frontend, owner) (!REACHES(frontend, owner))
#endif
#ifdef MUTANT_ONE_POLL
#define REQUIRED_PASS_COUNT 1
#else
#define REQUIRED_PASS_COUNT 2
#endif

inline count_answers(frontend, owner) {
  answer_count = 0; silent_count = 0; hearing_count = 0;
  for (node : 0 .. NODE_COUNT - 1) {
    answer_count = answer_count + REACHES(frontend, node);
    silent_count = silent_count + (REACHES(frontend, node) && IS_WITNESS(node, owner) && !REACHES(node, owner));
    hearing_count = hearing_count + (REACHES(frontend, node) && IS_WITNESS(node, owner) && REACHES(node, owner))
  }
}

#define PASS_COUNT(frontend, owner) pass_count[(frontend - NODE_COUNT) * OWNER_COUNT + owner]

inline evaluate_suspect(frontend, owner) {
  count_answers(frontend, owner);
  PASS_COUNT(frontend, owner) = (HAS_MAJORITY && silent_count >= SEAL_QUORUM && NO_WITNESS_HEARS &&
                                 IS_MUTE(frontend, owner) -> PASS_COUNT(frontend, owner) + 1 : 0);
  if
  :: PASS_COUNT(frontend, owner) >= REQUIRED_PASS_COUNT ->
     is_failed[owner] = 1;
     assert(!is_blackout);
     count_answers(owner, owner);
     assert(hearing_count < 2)  /* It had no write quorum. */
  :: else
  fi
}

inline choose_site(member) {
  if
  :: site[member] = THIRD_SITE
  :: is_blackout -> site[member] = LATE
  :: !is_blackout -> site[member] = SITE_A
  :: !is_blackout -> site[member] = SITE_B
  :: !is_blackout -> site[member] = DEAD
  fi
}

/* The planner spreads a set over the sites, so a third site with a node has a witness of each owner. */
inline check_spread(owner) {
  has_third_witness = 0; has_third_site = 0;
  for (node : 0 .. NODE_COUNT - 1) {
    has_third_site = has_third_site || (node != owner && site[node] == THIRD_SITE);
    has_third_witness = has_third_witness || (site[node] == THIRD_SITE && IS_WITNESS(node, owner))
  }
  is_spread = is_spread && (has_third_witness || !has_third_site)
}

init {
  byte index;
  bit is_spread = 1, has_loss;
  atomic {
    if :: is_blackout = 0 :: is_blackout = 1 fi;
    for (index : 0 .. NODE_COUNT - 1) { choose_site(index) }
    if
    :: site[7] = THIRD_SITE; site[8] = THIRD_SITE
    :: !is_blackout -> site[7] = SITE_A; site[8] = SITE_B
    fi;
    /* Up to symmetry: an owner is or is not the other's witness, and the sets overlap more or less. */
    if :: witnesses[0] = 14 :: witnesses[0] = 28 fi;
    if :: witnesses[1] = 13 :: witnesses[1] = 25 :: witnesses[1] = 49 :: witnesses[1] = 28 :: witnesses[1] = 56 fi;
    d_step { check_spread(0); check_spread(1); skip }
  }
  do
  :: !is_spread || poll == POLL_COUNT -> break
  :: d_step { is_spread && poll < POLL_COUNT ->
       evaluate_suspect(7, 0); evaluate_suspect(7, 1); evaluate_suspect(8, 0); evaluate_suspect(8, 1);
       poll++ }
  :: d_step { is_spread && poll < POLL_COUNT -> has_loss = 1; poll++ }
  od;
  atomic {
    /* The two sides of a partition do not seal each other. */
    assert(!(is_failed[0] && is_failed[1] && (IS_CUT(0, 1) || IS_CUT(1, 0))));
    /* A dead owner is found wherever a majority and a seal quorum remain. */
    count_answers(7, 0);
    assert(is_failed[0] || !is_spread || has_loss || site[0] != DEAD || 2 * answer_count <= NODE_COUNT ||
           silent_count < 2)
  }
}
