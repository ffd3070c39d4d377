/*
 * The choice of a successor on a set of two witnesses. One is a write quorum, so the owner may have
 * committed its own choice although the witnesses' votes differ. witness_quorum.pml has sets of three.
 * Each MUTANT_* flag removes one rule.
 */
#define NONE 0
#define OWNER_CHOICE 1

byte vote[2], chosen_successor;
bit is_sealed[2], is_named_by_owner[2];

#ifdef MUTANT_OWNER_CHOICE_IGNORED
#define WINNER vote[0]
#else
#define WINNER (is_named_by_owner[1] -> vote[1] : vote[0])
#endif
#ifdef MUTANT_ONE_ANSWER_SUFFICES
#define HAS_ANSWERS is_sealed[0]
#else
#define HAS_ANSWERS (is_sealed[0] && is_sealed[1])
#endif

#define CHOOSE(successor) assert(chosen_successor == NONE || chosen_successor == successor); chosen_successor = successor
#define NAME(w) d_step { !is_sealed[w] -> vote[w] = OWNER_CHOICE; is_named_by_owner[w] = 1 }
#define CLAIM(w, claimant) d_step { is_sealed[w] = 1; vote[w] = (vote[w] == NONE -> claimant : vote[w]) }

init {
  do
  :: NAME(0) :: NAME(1)
  :: d_step { is_named_by_owner[0] || is_named_by_owner[1] -> CHOOSE(OWNER_CHOICE) }
  :: CLAIM(0, 1) :: CLAIM(0, 2) :: CLAIM(0, 3) :: CLAIM(1, 1) :: CLAIM(1, 2) :: CLAIM(1, 3)
  :: d_step { HAS_ANSWERS -> CHOOSE(WINNER) }
  od
}
