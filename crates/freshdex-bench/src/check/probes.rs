//! Queries that read one acknowledged write back through every index.
//!
//! Each index is asked for the previous and for the new value of its field group. The ordinary checks then decide:
//! a value that must be current has to find the row, and a hit found by an old value fails its own query. The
//! queries are restricted so that they are cheap and return all their matches.

use super::history::Group;
use crate::workload::catalog::{Catalog, Field};
use crate::workload::searches::{Filter, Matcher, PAGE_SIZE, Query, Search, TOP_K};
use crate::workload::writes::Write;

/// The groups that have an index, in the order of the `previous_generations` of [`build_probes`].
pub const INDEXED_GROUPS: [Group; 3] = [Group::Offer, Group::Description, Group::Embedding];

/// Returns the probes of `write`.
pub fn build_probes(
    catalog: &Catalog,
    write: &Write,
    previous_generations: [u32; 3],
) -> Vec<Query> {
    let key = write.key;
    let get_new_generation =
        |group: Group| group.get_written_version(write.kind, write.generation, true);
    let build_term = |field, generation| Filter::Term {
        field,
        value: catalog.get_attributes(key, generation)[field],
    };
    let build_price_filters = |generation| {
        let (price, _) = catalog.get_offer(key, generation);
        vec![
            build_term(Field::Category, 0),
            Filter::Range {
                field: Field::Price,
                min: price,
                max: Some(price),
            },
        ]
    };
    let current_offer = get_new_generation(Group::Offer).unwrap_or(previous_generations[0]);

    let mut searches = Vec::new();
    for (group, previous_generation) in INDEXED_GROUPS.into_iter().zip(previous_generations) {
        for generation in std::iter::once(previous_generation).chain(get_new_generation(group)) {
            searches.extend(match group {
                Group::Offer => {
                    let filters = [
                        build_price_filters(generation),
                        vec![build_term(Field::Brand, 0)],
                    ]
                    .concat();
                    Some(Search::new_cheapest(filters))
                }
                Group::Description => {
                    let mut words: Vec<_> = catalog.get_description(key, generation).collect();
                    words.sort_unstable_by(|left, right| right.cmp(left));
                    words.dedup();
                    words.truncate(3);
                    let matcher = Matcher::Words {
                        words,
                        requires_all: true,
                        is_multi_match: false,
                    };
                    Some(Search::new(
                        matcher,
                        vec![build_term(Field::Category, 0)],
                        PAGE_SIZE,
                    ))
                }
                _ => catalog.get_embedding(key, generation).map(|vector| {
                    Search::new(
                        Matcher::ExactVector(vector),
                        build_price_filters(current_offer),
                        TOP_K,
                    )
                }),
            });
        }
    }
    let neighbor = get_new_generation(Group::Embedding)
        .and_then(|version| catalog.get_embedding_neighbor(key, version));
    searches.extend(neighbor.map(|vector| Search::new(Matcher::Knn(vector), Vec::new(), TOP_K)));
    std::iter::once(Query::Get(key))
        .chain(searches.into_iter().map(Query::Search))
        .collect()
}
